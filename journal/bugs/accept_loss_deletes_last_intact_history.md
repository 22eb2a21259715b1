# `accept-loss` deleted the last intact copy of kept entries

Found by a tester model. A lagging survivor discarded its state after `accept-loss`, and deleted its history. The
source's copy of an old block was damaged, so those entries were lost.

**Cause.** A discard deleted every segment before anything had been fetched, although the new log keeps most of those
entries.

**Fix.** A discard turns the full segments into orphans, which are deleted only once their positions are stored or
staged again. A range that the peers cannot supply is copied from an orphan, if its request hash continues into the next
segment or the checkpoint. Where the gap reaches beyond the orphan, the branches must prove it. The source then repairs
its block from that copy.

**Cost and limits.** Abandoned entries occupy the disk until the new log has passed their positions. Entries of 0.1.0
and 0.2.0 have no hashes, so their orphans are kept but not used. Reference segments are
[converted first](discard_deletes_reference_segments.md).

**Tests.** `DiscardedHistoryTest`.
