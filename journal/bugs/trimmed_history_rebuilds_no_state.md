# Damaged state files cannot be rebuilt from a trimmed history (open)

- **Found by:** A model, by reading.
- **Symptom:** With that damage on every member and no archive, nothing executes until a backup is restored.
- **Why it stays:** Take two logs whose first write credits 5 or 7 to an account that is never used again, and trim that write. Its
  balance is then only in the damaged block, once its request ID has expired. All other files are equal apart from hashes, which can
  check a state but not yield one.
- **Test:** `KnownIssueStateIsNotRebuiltFromATrimmedHistory`.
