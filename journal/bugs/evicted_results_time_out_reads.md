# Under a small memory limit, packet loss failed pipelined reads

Found by a tester model. With a limit of 512 MiB and 5% loss toward one proxy, over 100,000 pipelined reads in 6 s got
`TIMEOUT`. Release 0.2.0 answered them.

**Cause.** The [byte bound on results](read_replies_exceed_memory_limit.md) is a few MiB there. Results that other
proxies had received displaced the missing one, and its second execution found the first replies gone.

**Fix.** Each message of a proxy names its oldest pending batch, and a probe lists up to 16 of them. The leader drops
the results that have arrived. A result that a proxy has asked for again also has a bound of its own; that alone left
69,000 timeouts in one of two runs. Cost: 8 bytes in each submission. Results that are still undelivered can exceed the
bound, and then execute again.

Afterwards five runs had no `TIMEOUT`. Six more did not count, because the view changed in every round on a heavily
loaded machine; so did one of four runs of 0.2.0.

**Tests.** `LargeResultScenario.DeliveredResultsDoNotDisplaceOneBeforeItsResend`,
`LargeResultScenario.DeliveredResultsDoNotDisplaceOneThatWasResent`, `RetainedResultsTest`.

The first scenario fails for all three seeds if delivered results are not dropped, and the second if resent results have
no bound of their own.
