# A majority that needs a lagging replica commits nothing

- **Found by:** A tester model.
- **Symptom:** Of three replicas, one restarts 640 MiB behind and another is killed. Nothing commits until the first has
  fetched that log.
- **Cause:** A follower acknowledges only a contiguous prefix.
- **Fix:** [Votes after a gap](../gap-votes.md).
- **Before that:** The fetch no longer waits for a peer that drops calls, or for a write-ahead log that an early batch
  pins. On an idle machine with 32 cores, the script's outage was 1.60, 1.67 and 1.92 s, which is 350 to 420 MB/s. On a
  loaded one it was 3.7 s. The script allows 1.5 s.
- **Test:** `LogStreamScenario.MajorityThatNeedsALaggingReplicaCommitsDuringItsFetch`.
