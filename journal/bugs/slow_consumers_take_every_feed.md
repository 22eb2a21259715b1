# Four slow consumers kept every feed, so live consumers waited behind backlogs

- **Found by:** An independent tester (a model), without a fault.
- **Symptom:** Four consumers began at the tail and fell behind. Beside 100 readers of old pages, a burst of 300 writes then
  reached a new consumer after 2 to 3.5 s, against 0.07 s with three slow ones.
- **Cause:** A feed lived as long as anyone used it, and a proxy has [four for each format](lagging_consumer_delays_live_consumers.md).
  A reader without a feed has priority only within 256 entries of the tail.
- **Fix:** A reader that is ahead of all four feeds replaces the one that is furthest behind. That feed's readers fetch for themselves.
- **Test:** `LiveFeedTest.ConsumerAtTheTailReplacesOneOfTheLaggingFeeds`, which was seen to fail without the fix.
