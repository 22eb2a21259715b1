# `payment.py` exited with 1 for a paid order

- **Found by:** A tester model, on a204583.
- **Symptom:** With standard output on a full disk, the merchant was paid, and the exit status said declined.
- **Cause:** Python exits with 1 after an uncaught exception. Siblings: the usage error of `payment.py`, and a missing
  library in either language.
- **Fix:** One rule: only a decline from the ledger gives 1, and everything else that is not a payment gives 2.
- **Cost:** A usage error of `payment.py` now exits with 2.
- **Test:** `test_example_robustness.py::test_payment_is_declined_only_by_the_ledger`. It fails with the earlier code.
- **Tried without success:** Nothing.
