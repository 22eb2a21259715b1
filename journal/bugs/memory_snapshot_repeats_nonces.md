# A memory snapshot that is resumed twice repeats nonces (open)

- **Found by:** The documentation of 0.2.0.
- **Symptom:** Not reproduced. Both processes would encrypt different datagrams under one key and nonce.
- **Cause:** The nonce is the session's sequence number, which the snapshot includes.
- **Fix:** None yet. Fresh kernel randomness in each nonce would need a new datagram format, and a kernel that reseeds
  on resume. There was no time for it.
- **Cost:** None.
- **Test:** None.
- **Tried without success:** Nothing.
