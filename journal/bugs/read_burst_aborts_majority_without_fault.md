# A burst of reads aborted a majority

Found by a tester model. After 66,000 short connections, a burst of `LOG.TAIL` and one write aborted three leaders in
turn.

**Cause.** New reads were taken for repetitions
([pipelined_read_timeout_without_fault](pipelined_read_timeout_without_fault.md)), and their `TIMEOUT` texts exceeded
the batch's bound.

**Fix and tests.** See [lost_read_replies_abort_majority](lost_read_replies_abort_majority.md).
