# Stalled clients blocked other pipelines without a limit

- **Found by:** A tester model, on bdd580a.
- **Symptom:** Ten clients that had stopped reading held a quarter of `proxy.max_client_buffer_bytes`. Another client,
  which sent a pipeline with 24 MB of replies before it read, blocked, and nothing was evicted. It was first taken for
  the documented behavior.
- **Cause:** Connections pause at a quarter of the limit, and stalled ones were closed only above a half. Also, only its
  own output resumed a paused connection, so it stayed blocked after the others had left.
- **Fix:** Each second, if others' buffers have paused a connection that reads nothing, the connections that have held
  as much as it, without progress for 10 s, are closed, largest first, until it can continue. The same check resumes paused
  connections.
- **Cost:** A client that reads nothing for 10 s can lose its connection at a quarter of the limit. Of two pipelines that
  block each other, one is closed.
- **Test:** Both tests of `UnreadRepliesTest`. They fail with the earlier code.
- **Rejected:** Evicting whenever a connection is paused, which also happens to clients that read.
