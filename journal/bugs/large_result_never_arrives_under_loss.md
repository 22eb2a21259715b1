# A large result never arrived under packet loss

Found by a tester model. With 5% loss toward one proxy, whole batches of reads got `TIMEOUT`.

**Cause.** The leader dropped a result after 128 entries. Each resend then executed again, under a new index, so the
fragments of different attempts did not add up.

**Fix.** The leader keeps a copy of each result of several datagrams, with its index, for 10 s and within
`protocol.max_uncommitted_bytes`. Cost: one more copy of each such result.

**Test.** `LargeResultScenario.ResendRepeatsTheFirstResultAfterManyCommits`.
