# A peer that received nothing disqualified the only candidate

- **Found by:** A tester model. It was a gap in f25ec00.
- **Symptom:** Only a lagging replica reached a majority. Another had restarted from a checkpoint, and packets to it were
  dropped. No leader was elected in 30 s.
- **Cause:** `has_current_log()` counted that peer's `base_index`, but `find_required_commit_point()` did not, so the
  candidate neither started a view change nor caught up.
- **Fix:** `has_current_log()` ignores peers that do not receive this replica's heartbeats. Commits resume after 0.5 s.
- **Cost:** A lagging replica can report `can_lead` until its peers have confirmed its heartbeats.
- **Test:** `PartialCutScenario.PeerThatReceivesNothingDoesNotDisqualifyTheOnlyCandidate`.
