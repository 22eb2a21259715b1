# LOG.READ took replicas beyond their memory limit

Found by a tester model. Eighty consumers of 10,000-entry pages took replicas to 896 MiB under a limit of 512 MiB, and
`NOSPACE` outlasted them.

**Cause.** Nothing bounded the responses that waited to be sent, and each thread's heap kept its peak.

**Fix.** A call holds its thread until its response has been sent, so a method has at most 8 responses, one in each
heap. While calls wait, a caller that reads nothing for 1 s is disconnected. Cost: slow callers can delay the other
callers of the same method.

**Test.** `RpcTest.UnreadResponsesAreBoundedAndStopNoOtherCaller`.
