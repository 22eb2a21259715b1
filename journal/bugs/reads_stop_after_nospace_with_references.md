# Reads used up the disk reserve

- **Found by:** A tester model, on a204583.
- **Symptom:** During `NOSPACE`, reads and retries got `TIMEOUT` after about 13,000 reads.
- **Cause:** A reference segment retains all later segments of the write-ahead log, even those with only reads.
- **Fix:** Once the retained segments exceed the free space above two reserves, the history converts its references,
  which lets the log be recycled.
- **Cost:** A retention above half of the disk writes each entry twice.
- **Test:** `ReferenceSegmentTest.LowDiskSpaceConvertsEverySegment` and `SegmentedLogTest.ReportsLowDiskSpace`,
  `RetainedEntriesTakeAtMostHalfOfTheSpaceAboveTwoReserves`.
- **Tried without success:** Starting only at two reserves. On a loaded host the reads used up the reserve before
  600 MiB were converted, in 2 of 3 runs of the script.
- **Still open:** The script now held in 3 of 3 runs on a loaded host, but with little margin, because its writes
  outpace the conversion. Nothing slows writes or reads for the conversion, and no test shows that remainder.
