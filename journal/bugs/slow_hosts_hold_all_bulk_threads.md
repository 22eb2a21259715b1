# Slow callers could hold all threads of a method

- **Found by:** A tester model, by reading. It was reproduced in a unit test, not with proxies on a slow link.
- **Symptom:** While eight calls of one host held the threads, another host's call timed out.
- **Cause:** A call holds its thread until its response has been sent, and only a caller that read nothing lost it.
- **Fix:** A host whose response has taken 500 ms counts as slow for a minute. Slow hosts together get six of the eight
  threads. A host that has only just turned slow can still hold any thread, for one call's timeout.
- **Cost:** A slow catch-up or transfer has six parallel calls instead of eight.
- **Test:** `RpcTest.SlowHostLeavesThreadsToOtherHosts`. It fails without the limit.
- **Tried without success:** Nothing.
