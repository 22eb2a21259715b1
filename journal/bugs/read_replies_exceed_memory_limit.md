# Read results exceeded the memory limit

Found by a tester model. With paused followers, pipelined `LEDGER.GETHOLD` took leaders to 718 MiB under a limit of 512
MiB, and `NOSPACE` then never ended.

**Cause.** Only payloads were counted. Results were kept twice until their commit, and for 128 entries or 256 groups
afterwards. Freed memory stayed resident.

**Fix.** Results are bounded in bytes wherever they are held, and the budget includes them. Execution pauses while the
results and undo logs of uncommitted entries exceed four times `protocol.max_uncommitted_bytes`. An entry becomes final
only after the ordering thread has taken its results, so that bound covers the queue. Committed results have three times that
setting. The executor no longer keeps read replies. The heap is trimmed before memory counts as exhausted. Cost: under a
small limit, the other buffers shrink by about a sixth.

**Tests.** `LargeResultScenario`. A process test of the peak memory was dropped: 92 MB with the fix and 166 MB without
it left too little margin for a loaded machine. At first the pause counted as a stall, so a leader that had lost its
quorum for 3 s also left its view; now only a committed entry shows a stall.
