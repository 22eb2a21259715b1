# Entries of 0.1.0 and 0.2.0 could not be proven after a takeover

- **Found by:** An independent tester (a model). Two finds.
- **Symptom:** The standby had yet to copy the history. Neither the old voters' orphans nor the old log's archive were
  ever used for it.
- **Cause:** Both proofs compare a stored request hash, which those releases did not store.
- **Fix:** The hash is a sum. Orphans and segments are summed from position 1 to the next known hash, once. After a
  trim, the deduplication records give the hashes around each orphan. `ForkProver` sums the parent's objects likewise.
- **Cost:** One further read of those entries.
- **Limit:** After a trim, entries whose request IDs have expired have no proof.
- **Test:** `UnhashedOrphanTest`, `SumProvesTheUnhashedArchiveOfAReplacedLog`.
