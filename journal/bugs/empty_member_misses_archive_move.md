# A member on an empty directory did not verify a moved archive

- **Found by:** A model, by reading the [earlier fix](moved_archive_is_not_verified.md) after a tester's find.
- **Symptom:** A new member was ready with a damaged copy. Once its peers were removed, nothing reported the damage.
- **Cause:** It inferred a move only from a peer with another location, and kept that in memory.
- **Fix:** `ArchiveCopyVerifier` has four stages, which `history/archive-copy` stores from the first start on. A peer tells its stage with
  its location, so an unfinished verification passes to new members. A peer that has yet to ask its own peers counts only if all answer,
  as founders do.
- **Rejected:** Verifying on every empty directory, which would download the whole archive for each replaced disk.
- **Limit:** A peer of 0.4.0 reports no stage, and that release required `verify --archive-of` after a move.
- **Tests:** `EmptyReplicaVerifiesItWhileAPeerThatHasMovedStillDoes` and `EmptyReplicaRemembersTheMoveAcrossRestartsBeforeItsBackfill`,
  which fail without the fix. `EmptyReplicaDownloadsNothingOnceAPeerHasVerifiedIt` guards the cost.
- **Changed test:** The new file shifted the simulated timing, and showed that the setup of `OrphanTimeTest` did not wait until the peers
  had archived the range, as its comment says. It now waits.
