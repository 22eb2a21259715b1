# A moved archive with a damaged object was accepted

- **Found by:** A model, by reading.
- **Symptom:** All replicas were ready with the copy, so the operator could delete the only intact object.
- **Cause:** The start only lists the copy, and a replica compares only the entries that it still stores.
- **Fix:** `ArchiveCopyVerifier` downloads the objects of the trimmed entries in the background, and the replica is not ready while a
  position has no intact object and is not declared absent. Its position is in `history/archive-copy`, so a restart resumes.
- **Rejected:** Verifying before the start, which would take a replica's vote away for hours, or stop a cluster that restarts as a whole.
- **Later finds** of an independent tester (a model): The first version was unready during the whole download, which blocked changes of
  members; now only damage is. It took every gap for an expiry, so deleting the damaged object ended the check. And a member on an empty
  directory saw no move; it now compares its location with a peer's, and verifies once its backfill has ended.
  That [missed two cases](empty_member_misses_archive_move.md).
- **Cost:** Each replica downloads the archive once. Objects in cold storage cannot be read, and are skipped.
- **Tests:** `test_replica_is_not_ready_while_a_moved_archive_has_a_damaged_object`, which fails with the earlier binary, and
  `DamagedCopyTest`. They replace an expected failure that demanded a refused start.
