# `--skip-unreachable` skipped running nodes that refused the key

- **Found by:** A tester model, by reading.
- **Symptom:** With an outdated `cluster.keys`, `key activate --skip-unreachable` succeeded for a key that no node had.
- **Cause:** A failed authentication counted as an unreachable node.
- **Fix:** It proves that the node runs, so the step is refused.
- **Cost:** Such a node must be stopped or updated first.
- **Test:** `test_stale_key_file.py`. It fails with the earlier code.
- **Tried without success:** Nothing.
