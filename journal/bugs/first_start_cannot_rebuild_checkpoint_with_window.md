# A checkpoint of 0.1.0 with a window cannot be rebuilt at the first start (open)

Found by a tester model. 0.1.0 ran with `dedup.retention_commands`, and its state files were damaged on every replica
before this release first started. The replay of the history did not yield the manifest's hash.

**Cause.** That hash covers the window's record, which a manifest of version 1 lacks. A start copies the record into the
manifest, but only from intact state files.

There was no time for a fix.

**Test.** `RequestIdExpiryTest.KnownIssueCheckpointWhoseManifestLacksTheWindowIsNotRebuilt` is an expected failure. It
first rebuilds the same checkpoint with the window's record in its manifest.
