# A restart loaded the filters of expired request IDs

- **Found by:** An independent tester (a model).
- **Symptom:** The filters took 493 MiB instead of 407 MiB after a restart, and every write got `NOSPACE`.
- **Cause:** A filter file counted as outdated only for runs that it lacked.
- **Fix:** A load drops the entries of removed runs. A file is written again once a fifth of its runs are gone.
- **Cost:** Such a start rebuilds the shard in memory, without reading a run.
- **Test:** `LoadDropsTheEntriesOfAnExpiredRun`.
