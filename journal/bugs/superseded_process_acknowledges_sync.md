# A replaced process could acknowledge entries

- **Found by:** A review of a204583, by reading.
- **Symptom:** Not seen on processes. A process that a follower still supplies could count toward a commit that its
  successor lacks.
- **Cause:** Acknowledgements name no incarnation, and only a heartbeat told a process that it was superseded.
- **Fix:** Every sync carries the incarnations. That covers acknowledgements to the leader, to responders and to proxies
  alike.
- **Cost:** 28 bytes a sync, and one key fewer in a datagram.
- **Test:** `OldDiskScenario.SupersededProcessAcknowledgesNoSync`.
- **Tried without success:** Nothing.
