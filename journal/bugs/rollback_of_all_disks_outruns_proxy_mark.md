# A rollback of all disks across a reboot can outrun the proxies' evidence (open)

- **Found by:** A tester model, in the fix that lets proxies expose old disks. 0.2.0 loses the write in every such case.
- **Symptom:** All disks were rolled back in place while a proxy kept running. In some attempts the replicas served
  under the same `log_id`, without an acknowledged write.
- **Cause:** A replica whose peers have all answered does not wait for a proxy's next probe, which comes every 50 ms.
- **Tried without success:** Waiting 100 ms at every restart. `S17_LeaderAndNextCandidateDieTogether` and
  `MarksOfAReturningOriginalDoNotMakeTheCopiesOld` then failed, and the simulator's seed 163 ended with a `LOG.READ` that
  no replica answered within 50 ms. None of these was examined. Waiting only after a reboot, when the mark in `/dev/shm`
  is missing, has not been tried.
- **Test:** None for the race. `test_rollback_in_place_across_a_reboot_loses_no_write` is the expected failure of the
  case in which no probe arrives.
