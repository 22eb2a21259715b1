# Expiring millions of holds ended in `NOSPACE`

- **Found by:** An independent tester (a model).
- **Symptom:** With a retention limit and 2 GiB, the request IDs grew from 64 to 490 MiB while `expire-holds` released
  8.3 million holds. Writes then got `NOSPACE` until a restart.
- **Cause:** Closing a hold stores its ID again, and every replica keeps all records of the last 131,072 positions in
  memory. One `LEDGER.EXPIRE` added 65 at one position, and the memory budget assumes about one.
- **Fix:** `expire-holds` closes 8 holds with each write.
- **Cost:** It logs eight times as many entries. Its highest rate was not measured again.
- **Second fix:** A client's own writes could still close 64 holds each. Which retries a batch settles depends on those positions, but not on
  where the records are. So the index keeps at most two records for each of them in memory, also at a restart. While one is missing, a
  lookup that matches a run of that range waits for the read instead of deferring its command. No reply or format changes.
- **Its cost:** For up to 262,144 writes after such a burst, execution waits for one read at each retry of a recent ID that has left the memory.
- **Wrong guess:** That a bound on the records needs a new batch format.
- **Tests:** `test_each_entry_closes_few_holds`, `WritesThatCloseManyHoldsStayWithinTheMemoryBudget`, which was the expected failure, and
  `ResidentRecordsAreFoundIfTheyExceedTheirMemory`, which fails without the wait.
