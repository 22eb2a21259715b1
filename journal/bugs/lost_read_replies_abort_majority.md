# Resent reads aborted a majority

Found by a tester model. After a failover under many pipelined reads, each new leader aborted on a message of more than
1 MiB.

**Cause.** A repeated read whose first reply had left the cache got an 80-byte `TIMEOUT` text, but its command's bound
was 14 or 47 bytes.

**Fix.** No reply exceeds its command's bound. A lost reply is the one byte `ReplyShape::kLost`, which the proxy
renders. A cached reply beyond the bound counts as lost, and the fixed error texts are checked at compile time. The
bounds themselves are unchanged, since they decide which batches of an existing log are malformed.

**Tests.** `StreamTest.LostRepliesStayWithinTheResultBoundOfTheirBatch`,
`StreamTest.CachedReplyBeyondTheBoundOfTheCommandIsNotRestored`. The simulator's workload has bursts of reads with long
replies.
