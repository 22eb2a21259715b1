# Reads used up the disk reserve

- **Found by:** A tester model, on a204583.
- **Symptom:** During `NOSPACE`, reads and retries got `TIMEOUT` after about 13,000 reads.
- **Cause:** A reference segment retained all later segments of the write-ahead log, even those with only reads.
- **Fix:** The history tells the log its last referenced index. While space is low, the log recycles each later segment
  as soon as it is sealed, and its searches skip the gap. No write commits during `NOSPACE`, so that index stays, and
  reads take no more than the unsealed segments, at any speed of conversion. A conversion, whose copies could also fill
  the disk, leaves half of the reserve free.
- **Cost:** A retention above half of the disk writes each entry twice. Near the reserve, a peer that lags by more than
  a checkpoint needs a state transfer, as without references.
- **Test:** `SegmentedLogTest.EntriesAfterTheLastRetainedOneTakeNoSpaceOnANearlyFullDisk`, in which nothing is
  converted, and `ReferenceSegmentTest.ConversionLeavesFreeSpaceToTheLog`.
- **Tried without success:** Only converting the references when space is low. That is a race, which writes or reads won
  on a loaded host. Slowing the log to the speed of the conversion was not built: reads would wait for the whole copy.
- **Checked later:** `ReferenceSegmentTest.LowDiskSpaceConvertsEverySegment` fails if the retention ignores low space, and
  `SegmentedLogTest.ReportsLowDiskSpace` if the log never reports it.
