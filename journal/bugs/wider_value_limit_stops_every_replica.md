# Widening a bound of a custom state machine stopped every replica

- **Found by:** A tester model, on 851bc79.
- **Symptom:** After a value limit was raised from 4,096 to 65,536 bytes, each replica exited at a logged batch of 20
  reads.
- **Cause:** Execution summed the current program's `max_reply_bytes` of a batch, and found it too large.
- **Fix:** That bound applies only at admission. A logged batch that exceeds it executes its writes, and its reads get
  `TIMEOUT`, so its results still fit a message. Their clients have lost their connections at the stop. Such a batch
  of 0.1.0 or 0.2.0 is still skipped, as those releases did, so the manual says not to widen a bound at that upgrade.
- **Cost:** None.
- **Test:** `WidenedReplyTest`. It fails with the earlier code.
- **Tried without success:** Nothing.
