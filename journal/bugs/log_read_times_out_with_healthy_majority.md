# Two stalled followers made every `LOG.READ` time out

- **Found by:** A tester model, on a204583.
- **Symptom:** The two nearest followers answered datagrams but no call. 6 of 6 reads got `TIMEOUT`, with three healthy
  replicas.
- **Cause:** A call was abandoned only if probes failed too, and each read began again at the nearest source.
- **Fix:** One rule: a call that is overdue, after a fifth of the request timeout plus twice the recent duration, ranks
  its replica last for all reads until it answers. The readers move on while another source is responsive.
- **Cost:** The first read after such a stall takes about 1 s for each stalled replica.
- **Test:** `LogReadTest.AsksReplicasWithOverdueCallsLast`. It fails with the earlier code.
- **Tried without success:** Nothing.
