# A checkpoint of 0.1.0 with a window could not be rebuilt at the first start (partly open)

Found by a tester model. 0.1.0 ran with `dedup.retention_commands`, and its state files were damaged on every replica
before this release first started. The replay of the history did not yield the manifest's hash.

**Cause.** That hash covers the window's record, which a manifest of version 1 lacks. A start copies the record into the
manifest, but only from intact state files.

**Fix.** The manifest has the window's size, and its floor or else the configuration gives the batch age. The table's hash
is a sum, so the rebuild tries each position at which the window may have been set, until the hash matches. This costs a
second replay.

**Still open.** A window or batch age that was changed later has more unknowns than a search can try. Accepting another
record could make the write-ahead log's retries execute again. A search over the first window and both positions was tried.
It repaired the expected failure's log of 100 writes after 26 million candidates and 7 s. That time grows with the window and with the
square of the log's length, so a million writes would take over 20 years, and the search was reverted.

**Tests.** `RequestIdExpiryTest.CheckpointWhoseManifestLacksTheWindowIsRebuilt`, and the expected failure
`KnownIssueCheckpointIsNotRebuiltWithoutTheRecordOfAChangedWindow`.

**Review.** A second model found that the case of the replaced expected failure had no test left. It passes, as
`CheckpointOfCurrentBatchesWhoseManifestLacksTheWindowIsRebuilt`.
