# `init` overwrote `proxy.keys`

- **Found by:** A tester model, on a204583.
- **Symptom:** In a directory whose configuration had another name, it replaced the keys of a running cluster's proxies.
- **Cause:** It checked only for `cluster.toml`.
- **Fix:** Already fixed in bdd580a: `init` refuses an existing `proxy.keys` before it writes anything.
- **Cost:** None.
- **Test:** `test_output_paths.py::test_init_keeps_the_proxy_keys_of_another_cluster`. It fails with the program of
  a204583.
- **Tried without success:** Nothing.
