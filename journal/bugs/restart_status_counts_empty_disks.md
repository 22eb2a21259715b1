# A waiting replica counted answers that confirm nothing

- **Found by:** A tester model, as a lead.
- **Symptom:** Its status said "1 other replicas must confirm ...; 1 have answered", and it went on waiting.
- **Cause:** The count included empty disks and those of other logs. The wait for further answers had the same text.
- **Fix:** The status counts both kinds, and names that wait.
- **Test:** `OldDiskScenario.StatusCountsNoEmptyDiskAsAConfirmation`.
