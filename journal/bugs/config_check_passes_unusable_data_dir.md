# `config check` passed a `data_dir` that no replica can use

- **Found by:** A tester model, as a lead. The test confirmed it.
- **Symptom:** It passed two replicas of one host with one `data_dir`, and a `data_dir` that is a file or lies below
  one.
- **Cause:** Nothing checked the key beyond its presence.
- **Fix:** It compares the normalized paths of replicas that share a host, by the rule for ports. With `--name` it also
  refuses a path that is not a directory. A missing directory passes.
- **Cost:** Containers that share one address and mount different volumes at one path fail the check. They still start.
- **Test:** `test_config_check_of_a_replica`. Four of its cases fail with the earlier code.
- **Tried without success:** Nothing.
