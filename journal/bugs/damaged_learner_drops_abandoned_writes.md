# A learner with a damaged write-ahead log saved no write after the damage

- **Found by:** A model, by reading the [fix for voters](damaged_wal_drops_abandoned_writes.md).
- **Symptom:** After `accept-loss`, the returning learner's `abandoned/` had neither the later writes nor an omission.
- **Cause:** `LogRepairer` freed the later records as soon as the replica was not recovering, which a learner never is. And a checkpoint
  of a learner without a source released them from the disk.
- **Fix:** A learner keeps them in memory until it is current, and releases no write-ahead log while no source is alive.
- **Tests:** `DamagedLearnerScenario`. Its second test fails without the second half.
- **A lead that is no bug:** The files `*-indexes-*` can list writes that the new log has kept, since they are written before any
  comparison is possible. A resend under the same request ID returns the first result. But the runbook's `REQUEST.GET` lacked `SINCE`, so an
  expired ID looked unused. The runbook now has it.
