# One lost object makes the rest of a replica's gap count as lost (open)

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A replica was down while its peers trimmed, and the archive lost 24 of the entries that it had missed. It reported 653 as lost,
  in `status` and in the error of `LOG.READ`. The other 629 were readable.
- **Cause:** The repair asks the archives only for a gap's first position, and the peers confirm the absence only for their disks.
- **Tried:** Ending the range at the first position that an archive serves. In the test, the replica then never reported the lost positions
  either. By reading, the repair of the later range trims past them, before every member has confirmed that it has no copy. That change to
  trimming was not kept, since it had no run of the simulator.
- **Test:** `KnownIssueLostObjectMakesTheRestOfAGapCountAsLost`, an expected failure.
