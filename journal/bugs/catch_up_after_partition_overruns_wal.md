# Catch-up after a partition overran `wal.max_bytes`

- **Found by:** A tester model.
- **Symptom:** A follower's log grew to 340 MiB with a limit of 128 MiB, and its fetch fell to 5 MB/s.
- **Cause:** Before it knew that it lagged, the follower accepted a new batch. That unsynced entry kept every later
  record from being released until the gap was filled.
- **Fix:** A follower whose newest key is over 300 ms older than a batch refuses it if the leader is silent or is known
  to have committed more. Nothing that was accepted is dropped. Such a batch lacks this follower's fast vote. The
  script's log now peaks at 113 MiB.
- **Test:** `LogStreamScenario.BatchAfterAPartitionDoesNotPinTheWriteAheadLog`.
- **Failed attempt:** Refusing every batch while the leader is silent also stopped fast commits that had no gap before
  them (`S19`).
