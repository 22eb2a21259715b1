# No test killed a replica inside a large merge

A review of replaced tests found it. `test_background_kills.py` killed a merge at its first write, its sync and its
rename, but no longer with a partly written large output.

**Cause.** The old trigger polled the output's size, which means nothing since merges overwrite spare files.

**Fix.** The kill library can skip each `pwrite` below an offset. `test_kill_inside_a_large_merge_output_loses_nothing`
kills each kind of merge three times beyond 196,608 bytes, the old test's count and size, without polling. It found no
bug.
