# A client that never read got a healthy one closed

- **Found by:** A tester model, on the fix of `stalled_clients_block_other_pipelines`.
- **Symptom:** A client with 3 MiB of unread replies, which kept sending or read 64 KiB/s, was closed after 10 s.
- **Cause:** A dead client with 62 MiB counted as blocked by it, and that fix had stopped counting input as progress.
- **Fix:** Only connections that hold at least as much yield to a blocked one, the largest first. Input is progress again.
- **Cost:** The proxy sees a reader's progress only when the socket takes more data. So a very slow reader can still be
  closed, if it is among the largest when a quarter of the limit is used.
- **Test:** `UnreadRepliesTest.StalledClientGetsNoSmallerConnectionClosed`. It fails with the earlier code.
- **Tried without success:** Nothing.
