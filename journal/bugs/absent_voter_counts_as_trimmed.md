# A member without a limit followed a trim while the voter with the entries was down

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** The voters had different retention limits and no archive. The new member trimmed for good, and the last copy was then removed.
- **Cause:** A replica with a higher limit than the reported one waited for silent learners, but took half of the voters for all.
- **Fix:** It follows that trim only once each voter has trimmed too, or has searched its orphans. It is ready meanwhile.
- **Tests:** `ReplicaWithoutALimitCopiesFromAVoterThatReturns`, which fails without the fix, and `TrimIsFollowedOnceThatVoterHasLostItsDisk`.
