# A pipelined lookup returned the earlier use of an ID that its connection had just written again

- **Found by:** An independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** In one pipeline, `REQUEST.CANCEL` of an ID that had just expired got `cancelled`, and the next `REQUEST.GET` got the old write: 88 of 100 pairs.
- **Cause:** Both were resubmitted with another connection's lower known position, for which the old record is visible. The cancel was skipped, since it had
  a `NewIdProof`. The lookup was answered out of order, as if no predecessor could replace that record.
- **Fix:** Behind an unanswered command, only a record that has not expired at the tail gives an answer. The tester's script now shows 0 of 100.
- **Test:** `LookupBehindASkippedReuseOfItsIdGetsNoExpiredRecord`, which fails without the fix.
