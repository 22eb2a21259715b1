# A memory snapshot that is resumed twice repeated nonces

- **Found by:** The documentation of 0.2.0.
- **Symptom:** Two forks of a sender encrypted different datagrams with one key stream.
- **Cause:** The nonce was the session's sequence number, which the snapshot includes.
- **Fix:** The nonce is synthetic: 32 bits of the sequence, and libsodium's SipHash of the header and the plaintext,
  under a key of the session. Copies repeat a nonce only for an identical datagram, or with probability 2^-64.
- **Cost:** 8 bytes and one SipHash pass for each datagram.
- **Test:** `MemorySnapshotTest.CopiesOfADatagramSenderRepeatNoKeyStream`. It fails with the earlier nonce.
- **Rejected:** Random nonces need a kernel and a hypervisor that reseed on resume. OpenSSL 3.0 has no AES-GCM-SIV.
- **Limit:** A TLS connection that is open in the snapshot, if both copies write to it. TLS derives each nonce from the
  record's number, and a process cannot tell that it was resumed, so no fix is possible with standard clients. A VM that was paused once must continue its
  connections, its second copy must not, and both have the same memory and clocks. Skipping a random number of records needs filler records,
  whose known plaintext would reveal the other copy's key stream.
  `CopiesOfATlsConnectionShareKeyStreamsOnlyForRecordsAfterTheSnapshot` tests the extent.
  `KnownIssueCopiesOfAnOpenTlsConnectionRepeatAKeyStream` is the expected failure.
