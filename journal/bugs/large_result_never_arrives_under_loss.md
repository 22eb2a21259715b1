# A large result never arrived under packet loss

Found by a tester model. With 5% loss toward one proxy, whole batches of reads got `TIMEOUT`.

**Cause.** The leader dropped a result after 128 entries. Each resend then executed again, under a new index, so the
fragments of different attempts did not add up.

**Fix.** The leader keeps a copy of each result of several datagrams, with its index, for 10 s and within
`protocol.max_uncommitted_bytes`. Cost: one more copy of each such result.

**Test.** `LargeResultScenario.ResendRepeatsTheFirstResultAfterManyCommits`.

**Regression.** A rerun of all scripts showed the bug again, in 4 of 4 runs; it held before 076e9b6. That commit put the
disk's mark into every reply. The mark advances with each flush, so the resends were different messages again. The test
above counts executions, and missed this. Now only the ordinary reply, which follows each large result, has the mark.
`LargeResultScenario.ResentResultsAreIdenticalMessages` compares the bytes, so it covers any later field too.
