# A removed retention limit stayed if the leader had another `max_batch_age_commands`

- **Found by:** An independent tester (a model).
- **Symptom:** All replicas had restarted without the limit, and a retried debit still executed twice.
- **Cause:** The leader counted only peers whose fingerprint of both settings equalled its own.
- **Fix:** The fingerprint covers only the limit. The batch age needs no majority, since no value of it forgets an ID
  within the limit.
- **Cost:** With a batch age other than the default, replicas of 0.4.0 and 0.4.1 have different fingerprints. During
  that upgrade, control entries wait while the leader's release is in the minority.
- **Test:** `Scenario.RetentionIsRemovedAlthoughTheBatchAgesDiffer`. It fails without the fix.
