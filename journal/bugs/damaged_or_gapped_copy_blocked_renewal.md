# One damaged snapshot, or that of a gap voter, blocked a renewal

- **Found by:** An independent tester (a model).
- **Symptoms:** A damaged snapshot made every intact one incomplete. With a gap that no copy could fill, the replicas waited silently.
- **Causes:** A copy ignored the disk marks of other copies, but a damaged copy reports an incomplete disk. A replica with a gap describes no log.
- **Fix:** A copy ignores the marks of incomplete disks too; a renewal assumes that copies are old anyway. A copy with an unfillable gap logs
  `copies_ambiguous`. It does not resume by itself, because that would drop acknowledged entries that `accept-loss` lists.
- **The same mistake:** A snapshot from before a reboot took the later snapshots' knowledge of its incarnation for proof of an old disk. It now
  resumes as a copy, under a new incarnation (`SnapshotFromBeforeARebootResumesWithLaterOnes`).
- **Tests:** `DamagedLaterSnapshotLeavesTheOtherSnapshotsComplete`, `CopyWhoseGapNoOtherCopyFillsAsksForAnAcceptedLoss`.
