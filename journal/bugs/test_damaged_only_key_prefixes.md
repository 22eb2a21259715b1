# A test's flipped bit sometimes lost no request ID

- **Found by:** A model that ran `test_lost_hold_ids.py` under load. It then failed in 1 of 75 runs.
- **Symptom:** The refusal of `restore` did not name the positions from 1 on.
- **Cause:** The test flipped a bit in each run's first block. In a run of under 8 KiB that block has the key prefixes, which `restore`
  rebuilds from the records. The size of the first run depends on how the pipeline is batched. The product was right.
- **Fix:** The test flips a bit in the records. Its assertions are unchanged.
- **Test:** With a first run of 190 records, both tests failed before the change, and passed after it.
- **Wrong guess:** That a trim had not been durable at the stop.
