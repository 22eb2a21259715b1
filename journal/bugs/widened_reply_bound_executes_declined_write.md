# A wider `max_reply_bytes` executed a declined write at the replay

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** After a program with a wider bound started, the replicas exited with `gets other replies or effects than
  before the restart`.
- **Cause:** The declared bound decided whether a write was declined, and the log does not record it.
- **Fix:** Only the fixed limit of 160 bytes does, which every batch reserves for a write anyway.
- **Test:** `DeclinedWriteTest.DeclaredReplyBoundDoesNotDeclineAWrite`. It fails without the fix.
