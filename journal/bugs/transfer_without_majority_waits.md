# `transfer-leader` waited 30 s without a majority

- **Found by:** A tester model.
- **Symptom:** It then printed "no replica led view 0 or a later one".
- **Cause:** It waited for any view change, even one that could not end.
- **Fix:** It fails at once unless a majority is reachable with complete disks. A wait for any leader names no view.
- **Test:** `test_transfer_without_a_majority_names_the_cause`.
