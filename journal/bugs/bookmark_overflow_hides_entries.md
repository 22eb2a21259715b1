# An overflow of the bookmark hid intact entries

- **Found by:** A tester model, on a204583.
- **Symptom:** After 256 discarded logs, `verify` failed on an undamaged directory.
- **Cause:** The bookmark's two counters had 8 bits. The second would have overflowed into the first, and invalidated
  all earlier chunks.
- **Fix:** Both have 32 bits in format 3 of the write-ahead log.
- **Cost:** 8 bytes of each block.
- **Test:** `SegmentedLogTest.EntriesAreReadableAfterManyDiscards` and `BookmarkTest`.
- **Tried without success:** Nothing.
