# A former gap voter retried its transfer forever for damage far beyond its own entries

- **Found by:** An independent tester (a model), from the simulator's seeds 451 and 208732.
- **Symptom:** Nothing committed, since a replica with a gap sends no log to a view change.
- **Cause:** A transfer may not skip a lost write that the entries after the gap may hold, and that limit had no upper end.
- **Fix:** The anchor is now the leader's final index, whose position its heartbeat has. That position plus the number of commands
  after the gap is the upper end. The transfer stages the history through it first, and may skip later gaps.
- **Limits:** There is no upper end if the leader's execution was far behind, or the log had no write. An anchor of 0.4.0 may have too low a
  position, by the writes of a few milliseconds.
- **Wrong guess:** The README blamed call timeouts.
- **Test:** `TransferSkipsAHistoryGapAfterTheEntriesThatItHolds`.
