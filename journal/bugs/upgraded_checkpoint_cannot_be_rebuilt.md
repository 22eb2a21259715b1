# A checkpoint of 0.1.0 could not be rebuilt

Found by a tester model. With `dedup.retention_commands`, a state file was damaged between the upgrade and the next
checkpoint. The replay of the intact history did not yield the manifest's hash.

**Cause.** A manifest of 0.1.0 lacks the window's record, which the hash covers and the history does not hold.

**Fix.** The first start copies the record from the loaded table into both manifests. A state file that was damaged
before that start still needs a peer or `cidrel restore`.

**Test.** `StorageEngineTest.UpgradeRecordsTheWindowThatARebuildNeeds`.
