# One batch that exceeds a link's buffer stops all commits

- **Found by:** An independent tester (a model).
- **Symptom:** The links into the other zones accepted bursts of 40 KB. After one write of 64 KiB, every command of
  every proxy got `TIMEOUT`. All nodes stayed ready, and the view did not change.
- **Cause:** `FramePacker::append_message` varies the first fragment only for messages of over 64 fragments, so each
  attempt of a smaller one loses the same end. `LeadershipPolicy::is_leader_unable_to_commit` sees no stall, since each
  follower has committed its own sync point.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueBatchLargerThanTheLinkBufferStopsAllCommits`.
