# The last copy of an entry is not adopted without a proof

- **Found by:** A model, by reading.
- **Symptom:** The entries count as lost, although an orphan of 0.2.0 or an uncommitted one has them.
- **Cause:** The next known request hash is after further lost entries, whose deduplication records have expired.
- **Attempt:** Adopting an orphan that no hash contradicts. It fixed `KnownIssueLastCopyWithoutAProofIsNotAdopted`, and
  `OneOfAnotherLogIsNotAdoptedWithoutAProof` then failed, since it adopted another log's entries. Reverted.
- **Why it stays:** Both tests have the same orphans, no branch and no record. They differ only in the checkpoint's hash, which is a
  sum with 200 unknown terms, and so fits either.
- **Partial fix:** An independent reader (a model) noted that the lineage can prove committed orphans. The tag of a log's first branch is
  a hash of all earlier entries. So a discard now stores, in `history/orphan-origins`, the checksums of the served segments before that branch,
  and they are adopted if the new log has the same first branch. `CommonFirstBranchProvesTheEntriesBeforeIt` fails without that, and
  `FirstBranchOfAnotherLogProvesNothing` guards it.
- **Rejected:** The `log_id`. A successor that 0.2.0 has created names its predecessor, but not the position at which they part.
- **Still open:** Uncommitted orphans, and logs that share no write of 0.3.0 or later, as in the two tests above.
