# A rebuild from the history brought back given-up request IDs

- **Found by:** The model that wrote [the count of accepted losses](returned_replica_keeps_given_up_ids.md), from the code.
- **Symptom:** IDs were given up while the archive was absent. After its return, a replica with a damaged checkpoint
  rebuilt it with those IDs and the same count, so nothing told it apart from a peer without them.
- **Cause:** The replay from position 1 replaced all runs, and a run counted as complete if the history had all its positions.
- **Fix:** Once IDs were given up, a rebuild keeps the set of IDs. A replay supplies only the state files. A run with records
  from the history is complete only with the original's digest or record count. Otherwise it needs `accept-loss`, which
  raises the count and also checks the log for the regained IDs.
- **Cost:** After a first loss, damage to a run that no peer can repair can need the operator, although the history is
  complete. With a deduplication window, that can give up IDs that a replay would have recovered.
- **Not checked:** `restore` also rebuilds a damaged checkpoint, before it replays a data directory's write-ahead log.
- **Test:** `test_rebuild_from_a_returned_archive_regains_no_id_by_itself`.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
