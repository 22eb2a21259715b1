# `expire-holds --config` released the holds of another cluster

- **Found by:** An independent tester (a model).
- **Symptom:** Another cluster served the file's first address, and lost a hold that was not due.
- **Cause:** The first proxy to answer decided the cluster.
- **Fix:** The file's `cluster_id` does.
- **Test:** `test_proxy_of_another_cluster_than_the_configured_one_is_refused`. It fails without the fix.
- **Later find,** by an independent tester (a model): with `--address` too, the file was not read, and the same happened. Its `cluster_id` now
  applies to those addresses. The test's case with an address fails without that.
