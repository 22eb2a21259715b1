# A reply with more than 8 elements could not be decoded

- **Found by:** A tester model, as a lead. It was reproduced in a unit test of the decoder.
- **Symptom:** By reading: a custom state machine's write commits and gets `TIMEOUT`, and `LOG.READ` stops at it.
- **Cause:** Only the decoder enforced that limit.
- **Fix:** The limit is gone, so such entries in existing logs are readable too. `max_reply_bytes` bounds a reply.
- **Cost:** One allocation for each page of `LOG.READ`.
- **Test:** `ReplyTest`. It fails with the limit.
- **Tried without success:** Nothing.
