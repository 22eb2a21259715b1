# The fork audit blocked the repair of a run

- **Found by:** A tester model, on the audit.
- **Symptom:** A replica with a damaged deduplication run and an expired object never became ready.
- **Cause:** The audit failed on the run, whose repair waited for the audit.
- **Fix:** A damaged run counts as having no record.
- **Cost:** The entries are then served without proof until the next start.
- **Test:** `DamagedRunDoesNotBlockTheReadsThatRepairIt`. It fails without the fix.
