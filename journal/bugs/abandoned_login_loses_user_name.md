# The audit event of an abandoned login lacked an unknown name

- **Found by:** An independent tester (a model).
- **Symptom:** The event had an empty `user`.
- **Cause:** It took the name of the attempt's queue, which all unknown names share.
- **Fix:** Each attempt keeps the first 128 bytes of its name.
- **Test:** `AuthenticatorTest.AttemptKeepsTheNameOfAnUnknownUser`.
