# A replica aborted when it adopted an orphan with entries of 0.2.0

- **Found by:** An independent tester (a model).
- **Symptom:** A broken invariant in `copy_proven_entries`, after an `accept-loss`.
- **Cause:** The orphan began among entries without hashes. A page has hashes only if its first block does, so the copy
  lacked the hash that had proved it.
- **Fix:** A page that needs hashes ends before the first block that has one.
- **Test:** `OrphanThatBeginsAmongUnhashedEntriesIsAdopted`.
