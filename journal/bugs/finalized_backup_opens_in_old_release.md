# Release 0.4.0 read an extension's mark as part of a position

- **Found by:** An independent tester (a model), on this round's fixes.
- **Symptom:** After a restore with the old build, a retry got the position 2^62 + 11.
- **Cause:** The mark was bit 62 of the pinned record's position, and nothing in a backup stops 0.4.0.
- **Fix:** The mark is a redundant last byte of that varint, which every release reads as the same value.
- **Test:** `PinnedRecordTest.ExtensionPinKeepsThePositionsThatEarlierReleasesRead`.
