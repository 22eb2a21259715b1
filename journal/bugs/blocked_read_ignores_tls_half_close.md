# `BLOCK` ignored a TLS half-close behind commands

- **Found by:** A tester model, on [the fix for TCP](blocked_read_ignores_half_close.md).
- **Symptom:** `LOG.READ 1 1 BLOCK 0`, 50 small writes and a `close_notify` without a FIN got no reply in 30 s.
- **Cause:** Only a FIN raises `EPOLLRDHUP`, and the proxy stopped reading 2 KiB behind the waiting command.
- **Fix:** It reads 128 KiB behind a waiting `LOG.READ`, about as far as a FIN can follow, while all buffers hold under
  a sixteenth of their limit.
- **Cost:** Such a connection holds up to 128 KiB of `proxy.max_client_buffer_bytes`.
- **Limit:** A close behind more input is seen only after the read. No bounded buffer reaches every close.
- **Tried without success:** Reading ahead until buffer memory was low. A tester model showed that 9 of 2,600 blocked readers
  were then evicted (`log_read_input_evicts_clients`). `test_input_behind_blocked_reads_stays_below_the_eviction_level`
  fails with that code.
- **Rejected:** Ending the `BLOCK` once the input pauses. A connected client would get an early empty reply.
- **Tests:** `test_blocked_read_ends_after_a_tls_half_close_behind_commands`, which fails with the earlier code.
  `test_half_close_behind_a_full_window_loses_no_reply` shows that the limit costs only time.
