# Both feed consumers destroyed binary words

- **Found by:** A tester model, on a204583.
- **Symptom:** 100 distinct entries became 100 equal lines.
- **Cause:** Words were decoded as UTF-8 with replacement characters.
- **Fix:** A word that is not valid UTF-8 is stored as `{"base64": ...}`. Other lines are unchanged.
- **Cost:** A reader of the file must handle that form.
- **Test:** `test_example_robustness.py::test_feed_consumer_keeps_binary_words`. It fails with the earlier code.
- **Tried without success:** Lone surrogates were rejected on paper, because many JSON parsers replace them silently.
