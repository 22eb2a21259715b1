# Merges of request IDs and transfers took the whole reserve

- **Found by:** An independent tester (a model). The transfer was seen once, and the merge found by reading.
- **Symptom:** A lagging replica without room for a second checkpoint filled its disk, and `status` gave no reason.
- **Cause:** A transfer checked no free space, and a merge only at its start.
- **Fix:** Both stop at half of the reserve. A transfer whose remaining files fit goes on, and one that stops names the
  missing bytes.
- **Rejected:** Deleting the old checkpoint first, which removes a copy before its replacement exists. So such a replica
  still needs more space or an empty disk.
- **Test:** `MergesOfRequestIdsLeaveHalfOfTheReserve`, `CheckpointThatDoesNotFitLeavesHalfOfTheReserve`.
