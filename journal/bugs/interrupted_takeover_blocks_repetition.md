# An interrupted takeover made a later one fail

- **Found by:** an independent tester (a model), who attacked the lineage rules on real processes.
- **Symptom:** The old voters had meanwhile sealed a generation of the same number, and the repeated command was
  refused.
- **Cause:** The command could prefer the unfinished generation to the sealed one.
- **Fix:** At equal numbers, `choose_current_report` prefers the sealed one.
- **Cost:** None. The replica that the first command reached still stops after 10 s beside the old voters, and needs an
  empty directory.
- **Test:** `ReplicaMembershipSelectorTest.SealedGenerationPrecedesAnUnfinishedTakeoverOfItsNumber`.
