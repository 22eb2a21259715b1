# An expired gap after inherited entries is reported as lost (open)

- **Found by:** A tester model, on that fix.
- **Symptom:** With `log.archive_expires`, after `accept-loss`, `status` said that every replica lacks 5,100 entries
  that had only expired. It ended once later writes trimmed the segment before the gap. Nothing was lost.
- **Cause:** The fix of seed 2858 gives up no gap after an unlinked segment, also when the archive can no longer supply
  the gap.
- **Fix:** None yet; there was no time to test one. The suggestion is to wait only while the gap is after the dropped
  position.
- **Test:** None yet.
- **Tried without success:** Nothing.
