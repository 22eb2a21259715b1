# Under load, `accept-loss` stopped its source and gave up nothing

- **Found by:** A tester model.
- **Symptom:** Running replicas found the same damaged run, while new writes still committed. The source logged
  `checkpoint_rebuilt` and exited, but restarted with the damaged run. No replica became ready.
- **Cause:** Publication was suspended only after the rebuild. A newer checkpoint with the damaged run was published
  meanwhile, so the store skipped the older, salvaged manifest and reported success.
- **Fix:** One rule: the published checkpoint stays the same while an attempt gives up its IDs. The attempt starts only
  while the checkpointer is not writing, and no publication starts until it ends.
- **Cost:** During that attempt the source releases no log, and its execution waits at the limit of pending checkpoints.
  Continuous checkpoint writes delay the attempt's start.
- **Test:** `LaterCheckpointDoesNotSupersedeTheSalvagedOne`.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
