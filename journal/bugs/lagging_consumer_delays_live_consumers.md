# A lagging consumer delayed or starved the live ones of its proxy

- **Found by:** An independent tester (a model).
- **Symptom:** New entries took 2 to 3 s behind a backlog of large entries, and never came during an outage of the
  archive.
- **Cause:** A proxy had one feed for each format. A lagging consumer could begin it, and readers up to 10,000 entries
  ahead waited for it.
- **Fix:** A reader waits for a feed behind it only if that feed reached the tail within 50 ms, or if the gap is a
  sixteenth of the reader's own lag. Otherwise it begins another feed, up to four. A feed that waits for the archive, or
  fails eight times, releases the readers of other positions. The size of a reply no longer depends on idle connections.
- **Cost:** Up to four feeds for each format share the same memory.
- **Rejected:** Never waiting for a feed that is behind. A reader with its own fetches would stay just ahead of the
  paced feed, and never share it.
- **Test:** `LiveFeedTest.ConsumerAtTheTailDoesNotWaitForTheBacklogOfAnother` and
  `UnreadableEntriesDelayOnlyTheirReaders`.
