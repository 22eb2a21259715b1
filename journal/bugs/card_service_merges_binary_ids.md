# Card services changed IDs and accounts that are not UTF-8

- **Found by:** A tester model, on a204583.
- **Symptom:** One capture, delivered to Go and then to Node.js, was charged twice. Two distinct IDs became one.
- **Cause:** Node.js and Java decoded events as UTF-8, with replacement characters. Siblings: Python exited, and Go,
  Python and Node.js split fields at Unicode spaces, each at different ones. `payment.js` merged order IDs likewise.
- **Fix:** One rule: bytes end to end, split at ASCII white space only. The Node.js client passes Buffers through, and
  the Java client takes `byte[]`. Node.js cannot read its arguments as bytes, so `payment.js` refuses U+FFFD.
- **Cost:** `CidrelClient.runCommand` in Java has another parameter type.
- **Test:** `test_card_service.py::test_fields_are_binary_strings` and
  `test_example_robustness.py::test_payment_does_not_merge_binary_order_ids`. Both fail with the earlier code.
- **Tried without success:** Nothing.
