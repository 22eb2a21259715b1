# A user that was revoked after MULTI could not leave it

Found by a tester model. `DISCARD` got `NOAUTH`, and `AUTH` was refused after `MULTI`, for good.

**Cause.** `DISCARD` and `EXEC` needed a login.

**Fix.** After `MULTI` they need none. Neither executes anything.

**Test.** `RevocationTest.UserThatIsRemovedAfterMultiCanDiscardAndAuthenticate`.
