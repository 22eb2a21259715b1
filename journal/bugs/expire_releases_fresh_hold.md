# `expire` released a newer hold with the same ID

- **Found by:** A tester model, on a204583.
- **Symptom:** With `dedup.retention_commands` and a lagging projection, it released another customer's hold that was
  under a second old.
- **Cause:** It released by hold ID alone, and the ID of a closed hold can expire and be used again.
- **Fix:** `expire` releases only if `REQUEST.GET` of the hold ID gives the projected position. What remains is a
  process that stalls between the two commands for a whole retention window, which is the limit of every retry.
- **Cost:** One read for each release.
- **Test:** `test_statements.py::test_expiry_ignores_a_newer_hold_with_the_same_id`. It fails with the earlier code.
- **Tried without success:** Nothing.
