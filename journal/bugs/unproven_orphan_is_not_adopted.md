# The last copy of an entry is not adopted without a proof

- **Found by:** A model, by reading.
- **Symptom:** The entries count as lost, although an orphan of 0.2.0 or an uncommitted one has them.
- **Cause:** The next known request hash is after further lost entries, whose deduplication records have expired.
- **Attempt:** Adopting an orphan that no hash contradicts. It fixed `KnownIssueLastCopyWithoutAProofIsNotAdopted`, and
  `OneOfAnotherLogIsNotAdoptedWithoutAProof` then failed, since it adopted another log's entries. Reverted.
- **Why it stays:** Both tests have the same orphans, no branch and no record. They differ only in the checkpoint's hash, which is a
  sum with 200 unknown terms, and so fits either.
