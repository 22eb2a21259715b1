# Reads used up the disk reserve

- **Found by:** A tester model, on a204583.
- **Symptom:** During `NOSPACE`, reads and retries got `TIMEOUT` after about 13,000 reads.
- **Cause:** A reference segment retains all later segments of the write-ahead log, even those with only reads.
- **Fix:** Below two reserves of free space, the history converts its references, which lets the log be recycled.
- **Cost:** A nearly full disk writes each entry twice.
- **Test:** `ReferenceSegmentTest.LowDiskSpaceConvertsEverySegment` and `SegmentedLogTest.ReportsLowDiskSpace`.
- **Tried without success:** Nothing.
