# `verify` accepted mixed directories

Found by a tester model. An older backup that was copied over a newer one counted as intact. So did a data directory
with the checkpoint of a replaced log.

**Cause.** The older description hid the newer segments. The second case was already refused, by the comparison of the
checkpoint with the write-ahead log's lineage.

**Fix.** `verify` and `restore` refuse a backup with a segment beyond its described end.

**Test.** `BackupTest.OlderBackupCopiedOverANewerOneIsRefused`.

It was seen to fail with a build without that check.
