# A new connection at the tail waited behind the backlogs of others

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** Beside 100 consumers that read old pages, the first `LOG.READ ... BLOCK` of a connection returned 1.3 to
  2.8 s after the commit.
- **Cause:** Only a read that continued a nonempty reply could join a feed. Every other one queued for the six
  background fetches.
- **Fix:** A read may also join a feed if it has `BLOCK`, or repeats a position that was beyond the tail.
- **Test:** `LiveFeedTest.NewConnectionAtTheTailDoesNotWaitForBacklogs`. It fails without the fix.
