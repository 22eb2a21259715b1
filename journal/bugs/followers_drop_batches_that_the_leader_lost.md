# Followers dropped the batches that the leader had lost

- **Found by:** A model. `StarvedReplicasGetNoDuplicatesAndRecoverWithTheirProcessors` failed after unrelated changes, and
  in 1 of 60 seeds.
- **Symptom:** A leader that recovered from an overload sent its followers up to 2.5 MB of payloads that they had received before.
- **Cause:** A follower dropped an unordered batch after 500 ms if the leader had ordered a later one. But the leader's socket
  had overflowed, and the proxy's resend went to the leader alone.
- **Fix:** The batch stays for up to 10 s while its proxy reports it as pending. It moves to the back of the late buffer, so it
  retains no later batch. A full buffer still drops it.
- **Wrong guess:** That the followers' sockets had overflowed too, so that the resend should go to all. A count of each
  follower's earlier copies showed that only the paused former leader had none.
- **Gain:** In 60 seeds of that scenario, the lowest count of replies rose from 2,764 to 3,840, where over 3,000 are expected. The
  tenth percentile rose from 3,889 to 4,228, and the median stayed.
- **Tests:** `FollowersKeepABatchThatTheLeaderHasLost`, in which the followers fetched four copies without the fix, and
  `KeepsAnOvertakenBatchWhileItsProxyMayResendIt`.
