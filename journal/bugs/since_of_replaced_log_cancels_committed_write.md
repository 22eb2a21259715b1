# A `SINCE` from before a restore cancels a committed write

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** A client had seen position 1001 of a log that was restored to position 1. Its debit committed at 2 and
  expired, and `REQUEST.CANCEL` with `SINCE 1001` answered `cancelled`.
- **Cause:** The command is byte for byte that of a client that saw position 1001 of the new log, for which `cancelled`
  is right.
- **Fix:** Open. A restore does not know how long the lost log was, so distrusting every position after the branch point
  would answer `FORGOTTEN` to all clients for good. The command would need a `log_id`. The manual now tells clients to
  store it, and to send `SINCE 0` after it has changed.
- **Test:** The expected failure `test_since_of_a_replaced_log_cancels_no_committed_write`.
