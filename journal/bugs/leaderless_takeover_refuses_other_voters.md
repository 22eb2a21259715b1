# After a takeover has lost its source, `--voters` with other names is refused (open)

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** Two new voters established a log whose source was cut off and then lost. The old voters returned as its learners. Naming them in `--voters` was
  refused in favor of `member set-voters`, which needs a leader.
- **Cause, by reading:** `check_voters_are_lost` counts a replica in a view change as complete, although it has no log of its epoch.
- **Tried:** Nothing. It has no test. After one more new voter is stopped, the command keeps all writes.
