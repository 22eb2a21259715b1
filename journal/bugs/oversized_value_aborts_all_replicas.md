# One oversized value aborted every replica at every start

- **Found by:** An independent tester (a model).
- **Symptom:** The third `APPEND` of an own state machine stopped the cluster for good.
- **Cause:** The limits on keys, values and replies were assertions.
- **Fix:** The transaction throws `DeclinedWrite`. The executor undoes that write alone, and commits it with the status
  `size_limit_exceeded`. A compaction of the logs keeps the current command's part separate. An oversized key is absent
  for a read, an oversized reply of a read is `ERR`, and `apply_transfer` to the same account is declined too. It
  applies at every version, since earlier releases abort there.
- **Cost:** Two stores for each command.
- **Rejected:** Ignoring the call and declining afterwards. The state machine might dereference the value that it has
  just stored.
- **Test:** `DeclinedWriteTest.*`.
