# A transfer waited for an unreachable peer at each gap of the history

- **Found by:** The simulator, in seed 3001464 on 302f287d: no commit for 20 s.
- **Symptom:** One of three replicas was cut off, the leader's history had a gap, and the third needed a checkpoint.
- **Causes:** The simulated network ignored a `CallCancellation`, so three reads of the cut-off source took 4 s each, where the real client
  needs 100 ms. And the product asked the cut-off peer again at each gap, since every poll of the transfer cleared the record of its timeout.
- **Fix:** A simulated call that is cancelled when it begins now takes one check interval. A peer that no request lists, and that has timed out
  once, is not called again in that round. The repair after the transfer still asks it.
- **Wrong guess:** That the second fix would shorten this seed. It has one gap, and passes because of the first, in 16.5 s: one timeout for a held
  link, and one in each of three rounds.
- **Rejected:** Keeping the record across rounds. A peer that only lags is not listed either, and a replica that may not skip the gap would
  never ask it again.
- **Test:** `StagingWaitsOnlyOnceForASilentPeerDespiteManyGaps`, which counted ten timeouts without the fix.
