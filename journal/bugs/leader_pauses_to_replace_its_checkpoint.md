# A leader paused its execution to replace a damaged checkpoint

- **Found by:** A model, in the manual's description of the repair.
- **Cause:** A peer's checkpoint is behind a replica that keeps executing, so the replacement ends with a pause. The protocol saw that
  only as a stall, and replaced the leader after `protocol.disk_stall_timeout_ms`.
- **Fix:** The storage reports a pending replacement from its start until no file is damaged. A leader then hands over to a current follower,
  once for each replacement, so the role cannot move in circles.
- **First version, rejected in review:** Such a replica also cleared `can_lead`. While the damage lasted, it was then refused as the target
  of `transfer-leader` and of a shutdown, delayed a failover by a stall timeout, and did not count toward replacing a leader that cannot commit.
- **What remains:** A leader without a current follower, or one that is elected again before its repair ends, pauses as before.
  Heartbeats do not report the damage, so two damaged replicas can pass the role to each other although a third is intact.
  `KnownIssueSecondLeadershipOfADamagedReplicaPausesExecution` shows the pause of a second leadership, in 30 of 30 seeds.
- **Tests:** `LeaderHandsOverBeforeItPausesToReplaceItsCheckpoint`, which failed in both seeds without the change,
  `LeadershipStopsMovingIfEveryReplicaMustReplaceItsCheckpoint` and `AnnouncesThePauseOfAReplacementUntilTheDamageIsRepaired`.
