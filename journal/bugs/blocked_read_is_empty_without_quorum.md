# A blocked read returned an empty page just after a partition

- **Found by:** An independent tester (a model).
- **Symptom:** The page came 750 ms after another proxy had acknowledged the entry.
- **Cause:** The end of `BLOCK` relied on the known position, and `has_quorum` stays true for a second.
- **Fix:** The proxy orders the read's `LOG.TAIL` again when `BLOCK` ends, and answers from that.
- **Cost:** An empty page takes a second commit of a read.
- **Test:** `LogReadTest.BlockThatEndsJustAfterAPartitionIsNotEmpty`.
