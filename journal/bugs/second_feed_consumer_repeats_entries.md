# A second feed consumer repeated every entry

- **Found by:** A tester model, on a204583.
- **Symptom:** Two consumers of one file each appended every later entry.
- **Cause:** Neither locked the file.
- **Fix:** Both take `flock` before the recovery, so the second waits. Node.js passes its descriptor to the `flock`
  program, so the two languages exclude each other.
- **Cost:** The Node.js consumer needs util-linux.
- **Test:** `test_example_robustness.py::test_second_feed_consumer_waits_for_the_first`. It fails with the earlier code.
- **Tried without success:** Nothing.
