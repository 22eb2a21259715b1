# The Node.js feed consumer could not restart at 2 GiB

- **Found by:** A tester model, on a204583.
- **Symptom:** Each start failed with `File size is greater than 2 GiB`.
- **Cause:** It read the whole file to find the last line. Sibling: Python parsed every line.
- **Fix:** Both search backwards from the end.
- **Cost:** None.
- **Test:** `test_example_robustness.py::test_feed_consumer_resumes_a_large_file`. It fails with the earlier code.
- **Tried without success:** Nothing.
