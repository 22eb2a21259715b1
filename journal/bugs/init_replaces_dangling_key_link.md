# `init` replaced a dangling symbolic link with a new key

- **Found by:** A tester model, as a lead. The test confirmed it.
- **Symptom:** With a key file that links to an unmounted volume, `init` exited with 0 and put a random key in the
  link's place.
- **Cause:** A dangling link counted as a missing file, and resolved to itself.
- **Fix:** One rule: no secret or configuration file is written through a dangling link. The error names the target.
- **Cost:** A link that is made before its key must get its target first.
- **Test:** `test_init_does_not_replace_a_dangling_symbolic_link`. It fails with the earlier code.
- **Tried without success:** Nothing.
