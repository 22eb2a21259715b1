# A member change in a clone stopped the original

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `member remove` in a test copy made the original's learner exit, and its voters incomplete.
- **Cause:** The clone announced to the learners' addresses in its log. Its Membership listed the original's log as a
  replaced one, which `is_own_log` took for its own.
- **Fix:** An announcement moves a member only within its log. It changes logs only for what it finds at its own
  addresses; see [the lineage rules](../membership-lineage.md).
- **Cost:** A member that has missed a renewal or a takeover needs one TCP exchange more.
- **Test:** `ReplicaMembershipSelectorTest.*Clone*`.
- **Wrong guesses:** Comparing lineages cannot solve this: to a learner, a clone and a real restore have the same one.
