# A proxy that missed a reload kept a removed user

- **Found by:** A review of operators' mistakes.
- **Symptom:** After the network had healed, a removed user still wrote through that proxy. If the proxy had rejected
  TCP and reached no other node, `reload` had even exited with 0.
- **Cause:** Each proxy reads its users from its own file, and nothing repeated a missed reload.
- **Fix:** Each `reload` has an increasing ID, which the replicas store and exchange. A replica precedes its replies to a proxy with that
  ID until the proxy confirms it. A proxy reloads for a higher ID, and ignores the replicas meanwhile. A proxy without
  a quorum also closes the connections whose queued commands their user may no longer run. So `reload` need not tell a
  cut-off proxy from a stopped one; it fails if a proxy is down and no majority has stored the ID.
- **Cost:** A proxy reloads once more after its start.
  Commands that a proxy had already sent to the replicas still commit, as after any reload.
- **Test:** `test_missed_reload.py`. Its first five cases fail with the earlier code. They replace two expected failures: one
  wrote at once after a `reload` that exited with 1, and now waits for the revocation, which is asynchronous. After an
  exit status of 0, the tests write at once, also during and just after a one-way cut.
- **Rejected:** Polling the file, which would apply half-written edits.
- **Review:** A second model read the commit that restored those checks, and found that it removes none. It repeats
  `reload` only when the proxy was reported as down, which other cases cover.
