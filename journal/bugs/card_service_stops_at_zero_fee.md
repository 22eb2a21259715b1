# A fee of 0 stopped every card service

- **Found by:** A tester model, on a204583.
- **Symptom:** `refund ... 100 0` got `ERR` at every delivery, so no later event took effect.
- **Cause:** The fee's `TRANSFER` was unconditional, and an amount is at least 1.
- **Fix:** Each language omits that operation for a fee of zeros.
- **Cost:** None.
- **Test:** `test_card_service.py::test_fee_may_be_zero`. It fails with the earlier code.
- **Tried without success:** Nothing.
