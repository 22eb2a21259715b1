# An upgrade hid the objects that were absent at its first start

- **Found by:** A tester model.
- **Symptom:** Their positions gave `TRIMMED`. After an upgrade from 0.1.0, that stayed so when the objects returned.
- **Cause:** Everything before the oldest listed object counted as never archived, and the new fork recorded that.
- **Fix:** It counts so only with `log.archive_expires`, or if a fork of 0.2.0 begins at that object.
- **Cost:** An archive of 0.1.0 that never had the oldest entries needs that setting at the upgrade. If all of log 0 is
  absent below a fork of 0.2.0, its positions give `TRIMMED` until it returns.
- **Test:** `ObjectThatIsAbsentAtTheUpgradeIsLostUntilItReturns`. It fails with the earlier code.
- **Tried without success:** Nothing.
