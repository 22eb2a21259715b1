# A rebuilt run stays marked as damaged while a peer is unreachable

- **Found by:** The simulator, in seed 191 on 90194a4 and in seed 1309 later.
- **Symptom:** The source of an accepted loss rebuilt a damaged run, but executed nothing for the remaining 16 s.
- **Cause:** A repair from the peers was still waiting for a call's timeout. Its failure marked the rebuilt file as
  unrepairable, and such a file is not verified again. The next rebuild met the next repair in the same way.
- **Fix:** The failure of a repair that began before a rebuild ended is ignored, and the file is verified.
- **Cost:** None. Execution still waits for that one repair to end.
- **Test:** `SalvageScenario.RebuiltRunStaysIntactAfterAnEarlierRepairFails`.
- **Tried without success:** Seed 191 also showed [another bug](accept_loss_never_resumes.md), and failed with that fix alone.
