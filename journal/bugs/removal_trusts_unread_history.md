# `member remove` gave up the last intact copy of a history block

- **Found by:** A model, by reading the argument for leaving it.
- **Symptom:** A sole voter had one flipped bit in a segment, and its learner was removed. `LOG.READ` then gave `ERR` for 575 positions.
- **Cause:** The command waited only for damage that the voters knew of. The scrub needs two days for a terabyte.
- **Fix:** If the member is reachable, the command has the voters read their history through `history.verify`, 4 MiB a call, and
  waits for the repairs. A replica keeps no state for that. `set-voters` needs none of it, since it deletes no copy.
- **Cost:** A removal takes as long as reading the history. Voters of 0.4.0 are named and not verified.
- **Later find:** It missed [the write-ahead log after the last segment](removal_trusts_unread_wal.md).
- **Open:** Erasing a disk involves no command. Its replacement verifies what it copies, so the loss needs unnoticed damage of the same
  entry on every other replica. Until a block is read, a replica with a corrupt one has the same memory and metadata as an intact one.
- **Tests:** `test_removal_waits_for_the_repair_of_an_unread_corrupt_block`, which fails with the earlier binary, and
  `VerificationFindsEveryCorruptBlock`. `KnownIssueCorruptBlockIsUnnoticedUntilItIsRead` shows the rest.
