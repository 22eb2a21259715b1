# A learner with a damaged write-ahead log saved no write after the damage

- **Found by:** A model, by reading the [fix for voters](damaged_wal_drops_abandoned_writes.md).
- **Symptom:** After `accept-loss`, the returning learner's `abandoned/` had neither the later writes nor an omission.
- **Cause:** `LogRepairer` freed the later records as soon as the replica was not recovering, which a learner never is. A restart before
  it had met the new log lost them too, since its first start wrote an `InstallRecord`, and a checkpoint released the log.
- **Fix:** A learner keeps them in memory until it is current. With damage and no uncommitted entry it writes no such record, and it
  releases no write-ahead log while no source is alive.
- **Wrong guess:** That only the release endangered them across a restart. The second test showed the record.
- **Tests:** `DamagedLearnerScenario`.
- **A lead that is no bug:** The files `*-indexes-*` can list writes that the new log has kept, since they are written before any
  comparison is possible. A resend under the same request ID returns the first result. But the runbook's `REQUEST.GET` lacked `SINCE`, so an
  expired ID looked unused. The runbook now has it.
