# Thread heaps took replicas beyond their memory limit

- **Found by:** An independent tester (a model).
- **Symptom:** After catch-ups and reads of the log, replicas stayed at over 500 of 512 MiB, and refused writes until a
  restart.
- **Cause:** Each thread's heap kept its peak, and `malloc_trim` does not shrink the top of those heaps.
- **Fix:** Below a limit of 16 GiB, the padding and the thresholds of `malloc` are about a 512th of the limit. The
  script peaked at 416 MiB in one run.
- **Cost:** More page faults and system calls under such limits. It was not measured.
- **Not changed:** Larger limits keep the old settings. The index of due holds counts only in the resident size, and not
  toward the state's share, since that would refuse states that fit today.
- **Test:** `ThreadReturnsFreedMemoryUnderASmallLimit`.
