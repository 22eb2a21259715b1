# A lost oldest object blocked a restore that did not need it

- **Found by:** A tester model.
- **Symptom:** `position 1 was archived, but is missing`, although the backup had it or `--log-from` left it out.
- **Cause:** Opening the archive checked that object.
- **Fix:** The restore fails only if its joined sources start after `--log-from`.
- **Cost:** None.
- **Test:** `test_log_replaces_a_lost_object_of_the_archive[0]`.
