# Each restore of a cluster that had once discarded request IDs declared all of them forgotten

- **Found by:** An independent tester (a model).
- **Symptom:** After a complete restore, an unused ID with a recent `SINCE` got `FORGOTTEN`.
- **Cause:** `rebase_checkpoint` moved `id_loss_position` to the restored position whenever `id_loss_count` was above 0.
- **Fix:** Only a restore that discards IDs, or finds an unknown position, moves it. A kept position enters the origin
  hash, so replicas from sources that differ in it notice that.
- **Test:** `test_later_restore_keeps_the_position_of_the_loss`. It fails without the fix.
