# Lagging voters with little free space discarded their state before a takeover's transfer

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** With 1.6 reserves free and a checkpoint of 4 MB, two new voters discarded first. The source then lost its disk, and no
  plan kept any write.
- **Cause:** The staging left two whole reserves for the history's copy and the abandoned writes, and gave up otherwise. That guess was
  also too low for large abandoned writes, whose space the staged files then took.
- **Fix:** No margin is guessed. The history is copied first, and the checkpoint is staged whenever it fits. If it does not fit, or the
  abandoned writes then do not, the replica gives the staged files up, but only while two sources have the new log.
- **Cost:** Beside a single source, a replica without room waits for the operator. The download no longer overlaps the history's copy.
- **Tests:** `ReplacementTest`, which replaces the test of the margin, and fails without the fix. The saver's request for the space has no test:
  a scenario with a full disk passed without that request too, and was deleted.
