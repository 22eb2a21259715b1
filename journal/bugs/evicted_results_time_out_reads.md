# Under a small memory limit, packet loss fails pipelined reads (partly open)

Found by a tester model. With a limit of 512 MiB and 5% loss toward one proxy, over 100,000 pipelined reads in 6 s got
`TIMEOUT`. Release 0.2.0 answered them, by exceeding the limit under other loads.

**Cause.** The [byte bound on results](read_replies_exceed_memory_limit.md) is a few MiB there. Results that other
proxies had received displaced the missing one, and its second execution found the first replies gone.

**Partial fix.** A result that a proxy has asked for again has a bound of its own, which delivered results do not use.
Of two runs afterwards, one had no `TIMEOUT`, and one had 69,000 among 7 million reads. The leader still does not know
which results have arrived; proxies would have to report their oldest pending batch. There was no time for that.

**Test.** `LargeResultScenario.DeliveredResultsDoNotDisplaceOneThatWasResent`.
