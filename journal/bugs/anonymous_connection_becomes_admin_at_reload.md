# A connection without a login became admin at a reload

Found by a tester model. A reload replaced the users with client certificates, and an open connection that had neither
could write.

**Cause.** Without users every connection is `admin`, also one that was accepted under the earlier settings.

**Fix.** A reload refuses to remove the last user. A restart closes all connections.

**Test.** `test_reload_refuses_to_remove_the_last_user`.
