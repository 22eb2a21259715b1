# Accepted releases postponed the expiry of request IDs during `NOSPACE`

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** In a unit test, the leader proposed no [forced expiry](dedup_retention_does_not_end_nospace.md) once a release had followed the last refusal.
- **Cause:** It took any later write as the end of `NOSPACE`, and checks once a second. But releases run while only memory is exhausted.
- **Fix:** While the leader itself accepts only such writes, a refusal counts for a million further ones. Each expiry voids the writes in
  flight, so it must then gain a quarter of the retention limit.
- **Test:** `WritesThatFreeMemoryDoNotPostponeIt`. Its call without the new argument shows the earlier behavior.
