# `rewind` moved surviving entries to `lost_entries`

- **Found by:** A tester model, on a204583.
- **Symptom:** It moved 1,050 entries instead of 50, when the common ones were from the hour that the end of daylight
  saving time repeats.
- **Cause:** In Python, a time in a repeated hour equals no time of another zone.
- **Fix:** Every connection uses UTC; see `expire_releases_early_after_dst`.
- **Cost:** None beyond that fix's.
- **Test:** `test_statements.py::test_rewind_on_a_trimmed_log_in_a_repeated_hour`. It fails with the earlier code.
- **Tried without success:** Nothing.
