# A cut-off proxy told a blocked reader that no entry came

- **Found by:** A tester model, on a204583.
- **Symptom:** `BLOCK 15000` returned an empty page 14.9 s after the entry had been acknowledged, and `BLOCK 0` never
  returned.
- **Cause:** Blocked readers were judged by the known position alone, which is stale without a quorum.
- **Fix:** No `BLOCK` ends empty while the proxy lacks a quorum. After a request timeout without one, every blocked
  reader gets `TIMEOUT`.
- **Cost:** A `BLOCK` can last up to a request timeout longer. The proxy needs up to 1 s to notice the partition.
- **Test:** `LogReadTest.BlockedReadersLearnThatTheProxyIsCutOff` and `BlockOutlastsAShortLossOfTheQuorum`. Both fail
  with the earlier code.
- **Tried without success:** Nothing.
