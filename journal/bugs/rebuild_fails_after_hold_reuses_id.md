# A rebuild fails after a hold has reused an expired ID

**Open.** Found by a tester model. With `dedup.retention_commands`, open holds reused expired IDs, and then every
replica's state files were damaged. The replay of the intact history did not yield the manifest's hash, so no replica
executed. `cidrel restore` from the history does not compare that hash.

**Cause.** A pinned record stores `superseded_position`, which depends on the floor of the batch that wrote it. The
history records neither the batches nor the changes of the window.

**Considered, none built.** Leaving the field out changes the state hashes of existing logs, and a release of the hold
needs it to answer an old batch. The deduplication runs have it only until the record expires, which would fix the
reported cases alone. A complete fix records the field in the history or in the manifest, and gives the replay a way to
set it.
