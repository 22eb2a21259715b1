# Stalled clients limit other pipelines to 256 KiB (not a bug)

- **Found by:** A tester model, on bdd580a.
- **Symptom:** Ten clients that had stopped reading held a quarter of `proxy.max_client_buffer_bytes`. Another client,
  which sent a pipeline with 24 MB of replies before it read, blocked, and nothing was evicted.
- **Verdict:** This is the documented behavior. A client that does not read while it sends may rely on only 256 KiB of
  replies, and stalled connections close only above half of the limit. Every client that reads is served.
  docs/commands.md now says when the 256 KiB apply.
- **Rejected:** Evicting whenever a connection is paused. That would discard the replies of merely slow clients while
  three quarters of the memory are free, and the blocked client is stalled by the same measure, so it could be closed
  too.
