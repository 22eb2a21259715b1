# A transfer that was slower than the log's growth did not end

- **Found by:** A tester model, in the documented limits.
- **Symptom:** In the simulator, under 2 MB/s of load, an empty replica with `log.backfill_bytes_per_second` at 0.5 or
  1 MB/s had adopted no checkpoint after 2 s. It caught up once the load ended.
- **Cause:** Each round must fetch the history that the previous one took to grow, and nothing slowed the leader.
- **Fix and cost:** [The leader limits the log's growth](rebuilt_replica_never_catches_up.md), with the exceptions given
  there. It compares bytes of the log with those of the transfer, so a state whose checkpoint files grow much faster
  than its log can still outrun `transfer.bytes_per_second`.
- **Test:** `CatchUpThrottleScenario.TransferSlowerThanTheLoadEndsUnderLoad`. No test covers the limit on checkpoint
  files.
