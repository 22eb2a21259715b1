# An aborted upgrade blocked the next one

Found by a tester model. A replica was killed early in its first start. Release 0.1.0 then served the directory again,
and the next upgrade refused it as foreign.

**Cause.** The start wrote `manifest-copy` and `history/log-id` before anything that 0.1.0 refuses, and 0.1.0 left them
outdated. `identity.segments` would have gone the same way under 0.2.0.

**Fix.** The first write of an upgrade raises `identity` to version 3, which both earlier releases refuse. So there is
no way back once this release has started on a directory, even if that start then fails. A directory on which 0.2.0 was
aborted in this way is still refused; deleting those two files helps.

**Test.** `BackupTest.UpgradeFirstMakesTheEarlierReleasesRefuseTheDirectory`.

It was seen to fail with a build in which the start does not raise the version of `identity`.
