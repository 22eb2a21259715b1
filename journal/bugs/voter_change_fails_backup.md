# A backup failed during a change of voters

- **Found by:** An independent tester (a model).
- **Symptom:** It waited 10 s beside a serving cluster, and failed.
- **Cause:** It read the voters once. The barrier could also have counted a majority of the former voters in a larger
  generation.
- **Fix:** A status counts only if it names the same voters, and otherwise the command reads them again.
- **Cost:** None.
- **Test:** `test_backup_follows_a_change_of_voters`. It fails with release 0.4.0.
