# Supplied syncs kept a leader that received nothing

- **Found by:** The simulator, in seed 26001 on 0ca5ef5.
- **Symptom:** Four connected replicas of five committed nothing for the remaining 20 s, and started no view change.
  Nothing reached the leader, and its own messages reached two followers.
- **Cause:** The leader still asked those two to supply the others, whose last acknowledgements it lacked. A supplied
  sync counts as a message from the leader, so only the two suppliers suspected it. That is no majority.
- **Fix:** One rule: a follower that suspects the leader supplies nobody.
- **Cost:** While its supplier suspects a working leader, a passive follower waits until the leader notices the missing
  acknowledgement and sends directly.
- **Test:** `ZoneForwardingScenario.SuppliedSyncsDoNotKeepALeaderThatReceivesNothing`.
- **Tried without success:** Cutting the links under load, or with every sync acknowledged, did not reproduce it. The
  leader then sends directly. The passive follower's next-to-last acknowledgement must arrive after the last sync.
