# `accept-loss` chose a lagging source, and the cluster stayed down

- **Found by:** A tester model, on [the count of accepted losses](give_up_leaves_different_indexes.md).
- **Symptom:** The same run was damaged on all replicas, and replica 0 needed a state transfer. `accept-loss` exited
  with 0, no replica became ready, and a second call was refused.
- **Cause:** The source was the first replica, whatever its checkpoint. It needed its peers' damaged checkpoint, and they
  could neither install its older one nor take records from it.
- **Fix:** The source is the replica with the newest checkpoint or execution hash. The tester's script then passed twice.
- **Test:** `test_source_is_a_replica_that_can_check_its_replay` covers the choice by execution hash. No test has a source
  that needs a transfer.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
