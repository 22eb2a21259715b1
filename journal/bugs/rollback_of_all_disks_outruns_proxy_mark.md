# A rollback of all disks across a reboot can outrun the proxies' evidence

- **Found by:** A tester model, in the fix that lets proxies expose old disks. 0.2.0 loses the write in every such case.
- **Symptom:** All disks were rolled back in place while a proxy kept running. In some attempts the replicas served
  under the same `log_id`, without an acknowledged write.
- **Cause:** A replica whose peers have all answered does not wait for a proxy's next probe, which comes every 50 ms.
- **Fix:** A replica that finds no mark in `/dev/shm` waits one idle probe interval plus 25 ms. A proxy that misses that
  wait [refuses the resumed log](proxy_that_saw_write_misses_rollback.md).
- **Cost:** A start after a reboot, or in a new container, takes up to 275 ms longer.
- **Tried without success:** Waiting 100 ms at every restart broke `S17_LeaderAndNextCandidateDieTogether` and
  `MarksOfAReturningOriginalDoNotMakeTheCopiesOld`, which restart processes without a reboot. A wait of 300 ms outlasted the
  stall that `ReplicaThatHasExecutedItsLogLeadsAfterARestartOfAll` injects, so the margin is 25 ms instead of 50.
- **Tests:** `OldDiskScenario.ProxyExposesARollbackOfAllDisks` and
  `test_paused_proxy_refuses_a_log_that_was_rolled_back`.
