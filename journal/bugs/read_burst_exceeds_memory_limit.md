# A burst of reads exceeded the memory limit

Found by a tester model. Without any fault, 2,000 connections of pipelined reads took a leader to 755 MiB under a limit
of 512 MiB.

**Cause, fix and tests.** See [read_replies_exceed_memory_limit](read_replies_exceed_memory_limit.md).
