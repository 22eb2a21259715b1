# `SINCE` beyond the tail cancelled a committed write

- **Found by:** An independent tester (a model).
- **Symptom:** `REQUEST.CANCEL` answered `cancelled` for an expired ID whose debit is in the log.
- **Cause:** `may_be_forgotten` checked only the lower bound.
- **Fix:** In a batch with `has_exact_since`, such a position counts as 0: the reply is `FORGOTTEN` if any ID may have
  been forgotten.
- **Cost:** Two bytes for each batch, from [cluster version 3](../exact-since.md) on.
- **Limit:** A wrong position that the tail has passed looks like a right one.
- **Test:** `ExactSinceTest.SinceBeyondTheTail*`.
