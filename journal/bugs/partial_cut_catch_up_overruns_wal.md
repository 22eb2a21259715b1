# Catch-up overran `wal.max_bytes` if a proxy had reached the follower

- **Found by:** A tester model, on [an earlier fix](catch_up_after_partition_overruns_wal.md).
- **Symptom:** After a partition, a follower's log grew to 159 MiB with a limit of 64 MiB, and it was ready after 48 s.
- **Cause:** One proxy still reached the follower, or the partition was shorter than a raised leader timeout. So the
  follower accepted batches after its gap, and their records kept all later pages from being released.
- **Fix:** Each fetched page is followed by new records of the unsynced entries, in turn. Nothing accepted is dropped,
  and the old records are released only after the new ones are flushed. That holds however the entries were accepted.
- **Cost:** Up to half as many bytes again during such a catch-up. About twice the size of the unsynced entries can
  still be retained.
- **Test:** `ReplicaLogTest.UnsyncedEntriesRetainNoCheckpointedPagesAndSurviveTheirRelease`.
