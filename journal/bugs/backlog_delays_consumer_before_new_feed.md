# A consumer just before a new feed waited behind the backlogs of others

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** Its read of one entry took 2 s beside 100 consumers of old pages.
- **Cause:** A reader before a feed's first position gets its own fetch, and those had one queue.
- **Fix:** A fetch within 256 entries of the tail has its own queue, four further workers and the priority of a feed.
- **Test:** `LiveFeedTest.ConsumerJustBeforeANewFeedDoesNotWaitForBacklogs`.
