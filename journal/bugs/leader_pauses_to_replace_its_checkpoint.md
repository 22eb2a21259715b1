# A leader pauses its execution to replace a damaged checkpoint (open)

- **Found by:** A model, in the manual's description of the repair.
- **Cause:** A peer's checkpoint is behind a replica that keeps executing, so the replacement ends with a pause. The protocol sees that
  only as a stall, and replaces the leader after `protocol.disk_stall_timeout_ms`.
- **Tried:** The storage reported a pending replacement from its start until no file was damaged. Such a replica cleared `can_lead`, so
  the role could not move in circles, and a leader handed over to a current follower. In a scenario with damaged runs, the leader had
  handed over before its pause in both seeds, and in neither without the change.
- **Open:** The other scenarios and the random seeds have not run with that change, so it was left out. One risk is that a failover
  takes a stall timeout longer while every candidate is damaged.
- **Test:** The expected failure `KnownIssueLeaderPausesExecutionToReplaceItsCheckpoint`.
