# Old voters deleted the only copy of acknowledged writes

- **Found by:** a developer (a model), as a documented limit; an independent tester (a model) showed it.
- **Symptom:** A cut-off region acknowledged writes after a takeover. At the reconnection its voters discarded them.
- **Cause:** A replica discarded a replaced log, and dropped its uncommitted entries, without keeping either.
- **Fix:** `AbandonedWriteSaver` first writes both to `abandoned/` as JSON lines. It asks a replica of the new log for
  its branches, so it copies only the history after the branch point. A peer of release 0.4.0 lacks that call, and then
  the whole local history is copied.
- **Cost:** Rejoining waits for that copy, and for the disk space that it needs.
- **Test:** `AbandonedWriteScenario.*`.
- **Wrong guesses:** Comparing entries would fail where the new log has trimmed them. Moving the whole directory aside
  would double its size.
