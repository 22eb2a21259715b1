# New members without the archive's settings answered `TRIMMED` for archived entries

- **Found by:** A tester (a model).
- **Symptom:** After a move to members whose file had neither an archive nor a limit, consumers skipped archived
  entries.
- **Cause:** Only a replica with a limit checked for its peers' archive, but any empty disk followed their trim.
- **Fix:** A replica without an archive gives up no range that its peers have archived. It stays unready, and logs the
  cause, so `set-voters` refuses.
- **Cost:** None.
- **Not changed:** If the peers have trimmed nothing, such members copy the whole log, and archive no later entry. That
  equals a cluster to which an archive is being added, one restart at a time.
- **Test:** `ReplicaWithoutThePeersArchiveNeitherTrimsNorBecomesReady`.
