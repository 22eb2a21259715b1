# Pipelined reads got TIMEOUT without a fault

Found by a tester model. After 66,000 short connections without a write, new reads that overlapped one write got
`TIMEOUT` at once.

**Cause.** Only positions could prove that a read had not been executed before, and reads do not advance them.

**Fix.** A batch of version 4 with a segment ends with a log index that had committed before its commands were first
submitted. The reply cache compares its evictions with that index too. It affects no write and no hash. Cost: 18 bytes
for each such batch. A new read still gets `TIMEOUT` if the cache evicts a reply of the same bucket that was computed
while the read was in flight, which takes 8 MiB of replies in that time.

**Test.** `StreamTest.KnownIndexProvesThatAReadIsNewAfterManyStreamsWithoutAWrite`.
