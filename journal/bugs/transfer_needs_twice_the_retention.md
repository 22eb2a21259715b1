# A transfer needed twice the retention limit

Found by a tester model. A returning replica kept its old entries, staged the peers' retained ones beside them, and
filled its disk.

**Cause.** The catalog and the staging directory each had the whole limit.

**Fix.** Staged bytes count toward the catalog's limit, so the replica trims its oldest segments as the transfer
proceeds, under the usual conditions for the archive.

**Test.** `HistoryTest.StagedEntriesCountTowardTheRetentionLimit`.
