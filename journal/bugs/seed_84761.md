# A backfill waited for a silent peer in every step

- **Found by:** The simulator, in seed 84761 on 6dfbf6b.
- **Symptom:** With r0 partitioned, r2 still lacked 188 history entries 16 s after its state transfer.
- **Wrong guess:** Its log lines are those of `seed_62656`, but the seed still failed with that fix. r2 had recorded its
  fork, and advanced by one step every 4 s.
- **Cause:** To learn that a position is trimmed, a step of the backfill called every peer, and r0 took 4 s. The other
  peers trimmed further meanwhile, so the next step began at a trimmed position again. The fix of
  `unresponsive_peers_stall_state_transfer` applied only until the transfer ended.
- **Fix:** For a gap, a peer whose last read has timed out is treated like one that is not live: it is asked last, and not
  at all if another peer has trimmed the position under a limit no smaller than this replica's. The repair of damage,
  reads from the archives, and the decision that a position is lost still ask every peer.
- **Cost:** A peer that has returned may still have entries that the others have trimmed. The replica then does not copy
  them, and its history begins where theirs does.
- **Test:** `HistoryTest.BackfillWaitsOnlyOnceForAnUnresponsivePeer`. Seed 84761 passes.
