# Expiring millions of holds ended in `NOSPACE`

- **Found by:** An independent tester (a model).
- **Symptom:** With a retention limit and 2 GiB, the request IDs grew from 64 to 490 MiB while `expire-holds` released
  8.3 million holds. Writes then got `NOSPACE` until a restart.
- **Cause:** Closing a hold stores its ID again, and every replica keeps all records of the last 131,072 positions in
  memory. One `LEDGER.EXPIRE` added 65 at one position, and the memory budget assumes about one.
- **Fix:** `expire-holds` closes 8 holds with each write.
- **Cost:** It logs eight times as many entries. Its highest rate was not measured again.
- **Open:** A client's own writes can still close 64 holds each. Counting records instead of positions would change
  which retries a batch settles, and so the batch format and the order of writes. The freed memory now returns while
  memory is low, so later writes should end `NOSPACE` without a restart. That was not measured on processes.
- **Test:** `test_each_entry_closes_few_holds`, and the expected failure
  `KnownIssueWritesThatCloseManyHoldsStayInMemory`.
