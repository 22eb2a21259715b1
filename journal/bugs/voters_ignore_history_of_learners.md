# Voters declared entries lost that their learners had

- **Found by:** An independent tester (a model).
- **Symptom:** `LOG.READ` and `backup` failed for entries that ready learners held, and `member remove` deleted those
  last copies.
- **Cause:** The history repair knew only the protocol's peers, which are the voters.
- **Fix:** If the peers lack an entry, the repair asks every other member, by its slot. `LOG.READ` reports a loss only
  after each has confirmed it. `member remove` waits while a voter lacks entries that the reachable learner may have.
- **Cost:** While a learner is unreachable, such entries give `TIMEOUT` instead of `ERR`, until it returns or is
  removed. Each costs the repair one call timeout in 15 s.
- **Rejected:** Asking learners during a state transfer, or before the archiver skips a lost range: a lost region would
  then delay a takeover, and stop all trimming.
- **Tests:** `VotersCopyWhatOnlyALearnerHas`, `UnreachableLearnerDelaysTheLossButNotTheReadiness`,
  `test_removal_waits_until_the_voters_have_the_learners_history`.
