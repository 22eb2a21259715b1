# Simulator seeds exceeded the limit on real time

- **Found by:** The simulator: seeds 1718 and 2274, and later 10258, 11666 and 12416.
- **Symptom:** A state transfer seemed never to finish after a full disk. It did, after 409 s of real time.
- **Cause:** No livelock. A call during a partition waits for its timeout of 4 s, and meanwhile the others archive tens
  of thousands of batches in tiny objects. Each trim lists the directory of all those objects, so the real time grew
  quadratically: 76% of a profile of seed 10258. A real cluster also reads that directory at each trim, but trims a
  segment far less often.
- **Fix:** Beyond 1,000 files, the simulated archive lists its keys from the requested one. Seeds 1718, 10258 and
  11666 then took 54, 40 and 29 s of processor time at `-O1`, and the profile of 1718 is flat. It still exceeded 120 s of
  real time at the lowest priority on an overloaded machine. Seeds 2274 and 12416 now have short schedules.
- **Test:** None, since a failure takes minutes. `RecoveryScenario.TransferResumesAfterAFullDiskAndACallTimeout` bounds
  the simulated delay of the same steps.
