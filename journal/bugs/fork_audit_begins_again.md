# The audit of a fork began again after each restart or outage

- **Found by:** A model, by reading.
- **Symptom:** Entries behind a fork of 0.2.0 gave `TIMEOUT` until one attempt had downloaded all of them.
- **Cause:** The sum was a local variable.
- **Fix:** `history/archive-audit` stores it after each `log.segment_bytes` of entries, with a checksum of the listing. A resumed sum
  that differs is computed again, since the operator may have corrected an object meanwhile.
- **Limit:** The file holds one sum. After a wrong fork, an interruption repeats the comparisons of the earlier candidates.
- **Tests:** `RestartsDelayTheAuditButDoNotPreventIt`, which fails without the fix, and `ResumedAuditAcceptsObjectsThatWereCorrectedMeanwhile`.
