# A transfer that is slower than the log's growth does not end (open)

- **Found by:** A tester model, in the documented limits.
- **Symptom:** In the simulator, under 2 MB/s of load, an empty replica with `log.backfill_bytes_per_second` at 0.5 or
  1 MB/s had adopted no checkpoint after 2 s. It caught up once the load ended. With 4 MB/s it caught up under load.
- **Cause:** Each round must fetch the history that the previous one took to grow. Nothing raises the limit or slows the
  leader.
- **Why it is open:** No fix was attempted.
- **Test:** `CatchUpScenario.KnownIssueTransferSlowerThanTheLogsGrowthEndsOnlyWithoutLoad` expects the failure. No test
  covers the same limit of `transfer.bytes_per_second`.
