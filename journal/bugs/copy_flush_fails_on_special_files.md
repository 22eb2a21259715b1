# A special file in a copied data directory prevented the start

- **Found by:** A tester model, on [the flush of copied directories](moved_directories_are_not_flushed.md).
- **Symptom:** With a symbolic link to `/dev/null` in the copy, the start failed with `cannot sync`. With a FIFO it
  blocked, and `SIGTERM` did not end it.
- **Cause:** The flush opened and synced every name in the directory.
- **Fix:** It skips whatever is not a regular file. `get_file_origin` tells without opening it.
- **Cost:** One `statx` and one lookup of the volume for each file, at that start only.
- **Test:** `test_copied_directory_with_a_special_file_starts`. With the earlier code, one case fails and the other hangs.
