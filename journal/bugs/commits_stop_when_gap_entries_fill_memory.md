# Commits stopped once the entries after a gap had filled their memory

- **Found by:** A model, in [runs of a zone's return](../catch-up.md).
- **Cause:** A replica that [votes after a gap](../gap-votes.md) spent its memory at the full rate, and then acknowledged nothing until its
  fetch ended.
- **Fix:** The last quarter of that memory is granted in proportion to the fetch's progress. At constant rates, that delays no
  commit if the memory would have sufficed.
- **Gain:** In the scenario, 37 entries commit in the 500 ms that had none. The load offers 500.
- **Open:** The rate still drops, and a fetch that makes no progress stops the commits a quarter sooner. The full rate needs entries that
  are joined from the disk. That was not built, since the write-ahead log's replay, its release and `accept-loss` all take
  the entries from memory. No run at 300,000 commands/s has measured this change.
- **Test:** `KnownIssueCommitsSlowDownOnceTheEntriesAfterAGapFillTheirMemory` requires commits, and expects the full rate to fail.
