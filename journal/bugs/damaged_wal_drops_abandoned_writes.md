# Abandoned writes after a damaged log record were not saved

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** With one damaged byte, a returning voter saved 200 of 2,000 acknowledged writes, and named no omission.
- **Cause:** The replay ends at the damage, and the start makes orphans of the later segments. The saver read neither those nor the later records.
- **Fix:** It saves both. An entry with a lost record gets an omission line, and a batch whose key is lost gets index 0.
- **Cost:** A write can be in two files.
- **Later find:** It did not cover [learners](damaged_learner_drops_abandoned_writes.md).
- **Test:** `AbandonedWritesAfterADamagedLogRecordAreSaved`. It fails without the fix.
