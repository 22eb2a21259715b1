# `key add` replaced a symbolic link

- **Found by:** A tester model, on ce4c524.
- **Symptom:** It exited with 0, and the link's target kept the old keys.
- **Cause:** The new file was renamed over the link.
- **Fix:** Secret files and the configuration of `cluster start` are written at the link's target. A backup's key is
  not, because nothing has read that path first.
- **Cost:** None.
- **Test:** `TextFileTest.ResolvedWriteKeepsASymbolicLink` and `test_key_add_writes_the_target_of_a_symbolic_link`. Both
  fail if the link is not resolved.
- **Tried without success:** Nothing.
