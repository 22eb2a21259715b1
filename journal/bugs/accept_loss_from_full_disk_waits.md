# `accept-loss` from a full disk waits for space (open)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The empty replicas do not catch up, and nothing commits until the source has space.
- **Cause:** They need a checkpoint at or after the oldest entry in the source's memory, since only the leader's keys verify data of an earlier epoch.
- **Failed attempt:** After 2 s without a transfer, an empty replica accepted the source's older checkpoint as part of the new log. It then stopped at
  the entries after it: their stored pages have the earlier epoch too, and `LogStream` refuses those. That refusal keeps abandoned entries out of
  the new log, so it stays, and the attempt was undone.
- **Test:** `KnownIssueEmptyReplicasWaitForTheCheckpointOfAFullSource`.
