# The payment examples left a hold open after an invalid capture

- **Found by:** A tester model, on bdd580a.
- **Symptom:** An order ID of 248 to 250 bytes, or a merchant of 129, opened the hold. The capture then got `ERR`.
- **Cause:** The hold's arguments were valid, while the capture's were not.
- **Fix:** Both examples check the capture's arguments before the hold.
- **Cost:** None.
- **Test:** `test_example_robustness.py::test_payment_is_declined_only_by_the_ledger`. It fails with the earlier code.
- **Tried without success:** Nothing.
