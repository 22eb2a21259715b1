# A result that was withheld during a dispute was never sent

- **Found by:** An independent tester (a model), and by CI, once the witnesses had made disputes common.
- **Symptom:** A committed command got `TIMEOUT`, although later ones were answered.
- **Cause:** The leader went on reporting the batch as buffered, so the proxy never resent it.
- **Fix:** A withheld result ends the buffering, like a lost one.
- **Test:** `BatchWithAWithheldResultIsNoLongerBuffered`.
