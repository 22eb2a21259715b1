# The first execution of a delayed read can get TIMEOUT

- **Found by:** A model, in [a review](../redesign-review.md).
- **Cause:** Once its stream is displaced, only the reply cache can show that a read is new. It cannot if several streams of the same
  one of 16,384 buckets had evictions since the batch was built.
- **Tried:** Scenarios with every stream in one slot, up to 600 connections and replies of 256 KB did not show it, now that a proxy's
  window counts replies. A unit test does, with 65,536 streams ahead of the read.
- **Failed attempt:** With 16 times as many buckets, 12 MiB in place of 768 KiB, that read is answered. With 16 times as many streams ahead
  of it, it gets `TIMEOUT` again, so the attempt was undone.
- **Considered, not built:** The proxy could submit the read again. But it would then see a later state than the pipeline's later
  commands, which may have been answered. That leaves only a pipeline's last read.
- **Open:** Any summary of bounded size has this case. The client retries, and gets no wrong reply.
- **Test:** The expected failure `KnownIssueFirstExecutionOfADelayedReadGetsTimeout`.
