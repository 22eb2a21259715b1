# A catch-up read the peers' write-ahead logs a hundred times

- **Found by:** `test_s18_uncommitted_commands_of_a_crashed_leader_take_effect_once`, which timed out on a contended disk.
- **Symptom:** After a view change with a million uncommitted commands, the old leader's catch-up made its four peers read 21 to 240 GB for a log of
  437 MB. It took over two minutes once. Nothing was lost.
- **Cause:** The new view had put payloads into one chunk that a follower had logged far apart. `SegmentedLog::read_page` scanned everything between them, for each page,
  although `PageBuilder` drops those records once its buffer is full.
- **Fix:** After 1 MiB of dropped payloads, the read searches for the next needed record. Only dropped records are skipped, so the pages are the same.
  In two passing runs, the host read 6 and 11 GB. Two others failed beside further load. One lost its output. In the other, the leader had not executed
  the million commands within the test's limit, which precedes any catch-up; that cause is unknown.
- **What remains:** Such a page still reads the 8 MiB of the buffer.
- **Test:** `SegmentedLogTest.ReadSkipsTheRecordsBetweenDistantPayloadsOfOneChunk`: 339 requests, and 1,150 without the fix.
- **Wrong guess:** That a faster load in the test had caused it. The test with its original pace read 57 GB.
