# A rolled-back sole voter trusted a learner that had missed the change

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The voter returned to a time when it had two learners, and served that log beside the one that had been down during `set-voters`.
- **Cause:** One learner's answer ended the wait. But the voter and any one learner are a majority of three, so only all answers exclude a change.
- **Fix:** After a reboot, it waits until every learner vouches for its generation, or for `confirm-disk`.
- **Cost:** One learner that is down or empty makes that reboot need the operator. `protocol.trust_rebooted_disks` avoids the wait.
- **Test:** `test_rolled_back_sole_voter_distrusts_a_learner_that_missed_the_change` failed without the fix. The test of the wait's end now starts both learners.
- **Wrong guess:** That the evidence equals a reboot beside one learner, "which must resume". The evidence is equal, but waiting is a right answer in both.
- **Rejected:** Refusing `set-voters` while a learner is absent. It can stop just after that check.
