# Committed orphans were not adopted although their branch proved them

- **Found by:** An independent tester (a model). It refuted an argument in `open-history-issues.md`.
- **Symptom:** The old voters had intact orphans for most of a gap, whose request IDs had expired. The entries were
  reported as lost.
- **Cause:** Only a request hash proved an orphan. That is necessary for uncommitted ones, but a committed segment
  before a gap is already served by its branch.
- **Fix:** Where no hash is known, a committed orphan is adopted through the last position at which its view's tag
  matches, outside later inherited ranges and merged branches.
- **Test:** `BranchProofTest`.
