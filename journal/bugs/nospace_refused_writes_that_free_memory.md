# `NOSPACE` refused the writes that would have ended it

- **Found by:** A review of the documented limits.
- **Symptom:** Open holds had filled the memory. `LEDGER.RELEASE`, `LEDGER.CAPTURE` and `LEDGER.EXPIRE` then got
  `NOSPACE`, so only a higher limit helped.
- **Cause:** A reply has one flag for space, and without it a proxy sends every batch as lookup-only.
- **Fix:** A replica that lacks only memory, and has half of its margin left, precedes each reply with a `ShrinkPermit`.
  With those of a majority, the proxy puts the commands with `CommandSpec::frees_memory` into normal batches of their
  own. The kind of a batch is in the log as before, so execution and replay are unchanged.
- **Cost:** While memory is exhausted, a replica sends one more datagram with each reply, and a proxy of 0.4.0 drops it.
  A declined release still stores its request ID, which the remaining margin bounds.
- **Later find:** Each read ended a normal batch, so captures between reads took one commit each. Reads now join either
  kind. A pipeline that alternates the two kinds of writes still takes one commit a pair.
- **Test:** `OnlyWritesThatFreeMemoryPassItsExhaustion`, `ShrinkingWritesNeedTheDiskAndHalfOfTheMemorysReserve`.
- **Regression:** A tester pipelined a capture and a release. The capture got `NOSPACE` and the release ran, so the capture's retry found no hold.
  A write that follows a refused one in its pipeline is now refused too. `OnlyWritesThatFreeMemoryPassItsExhaustion` had expected the opposite.
