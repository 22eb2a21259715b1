# `cluster stop` deleted any `DIR/run`

- **Found by:** A tester model, on a204583.
- **Symptom:** With a wrong `--dir`, it deleted the directory, ended an unrelated process, and exited with 0.
- **Cause:** Any `run` counted as a cluster's, and any PID file as a node's.
- **Fix:** bdd580a limited it to the nodes' own files, but it still exited with 0. It now requires `cluster.toml`, which
  may be invalid.
- **Cost:** Nodes whose `cluster.toml` has been deleted need `kill`, or an empty file of that name.
- **Test:** `test_output_paths.py::test_cluster_stop_deletes_no_other_file`. It fails on bdd580a.
- **Tried without success:** Nothing.
