# A member change in a block-level clone stopped the original

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The clone announced its seal to a learner's address in the log. The original's members adopted it, dropped their uncommitted
  entries, and waited for that seal for good.
- **Cause:** A clone keeps the `log_id`, and a member believed any announced seal beyond its own log.
- **Fix:** An announcement echoes the receiver's instance ID, which only a node at one of the receiver's own addresses learns. A member
  that lacks the seal needs that echo, unless no member has answered its last discovery.
- **Cost:** One more round trip before a member without the seal adopts it. Announcements of release 0.4.0 have no echo, and are believed as before.
- **Test:** `CloneScenario.SealOfACloneMovesNoMember`.
- **Rejected:** Confirming each seal by a discovery. It waits for every silent member, and new voters usually lack the seal.
