# Lost entries went unreported

Found by a tester model. The same sealed log segment was deleted on every replica. All were `ready` without a remark,
and `LOG.READ` got `TIMEOUT`, which invites endless retries.

**Cause.** Entries that no replica has are left out of the readiness on purpose, and nothing else reported them.

**Fix.** The replicas stay ready, but the status gives the count and the first range as its reason, and in
`history_gap`. `LOG.READ` answers `ERR` with the range once a majority has found it lost.

**Test.** `test_status_names_the_entries_that_no_replica_has`.

It was seen to fail on 0.2.0.
