# The redundancy alert missed a cut between followers

- **Found by:** A tester model, on ce4c524.
- **Symptom:** With the two followers of three replicas cut off from each other, no alert fired, and the leader's
  failure stopped commits.
- **Cause:** `replica_is_normal` covers only the link to the leader, which answers for a follower's failure but not for
  the leader's.
- **Fix:** The alert also fires if no follower has two-way links to a majority without the leader.
- **Cost:** None.
- **Test:** `PartialFailureScenario.FollowersWithoutALinkCannotReplaceTheLeader`, and a case in `alerts_test.yml`.
  The scenario fails if the metric accepts a one-way link.
- **Tried without success:** Nothing.
- **Review:** Its case in `alerts_test.yml` fails with the earlier rule.
