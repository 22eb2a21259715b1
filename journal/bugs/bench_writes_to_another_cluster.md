# `bench --config` writes to a proxy of another cluster (open)

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** With an outdated `client_address`, or with `--address`, a run added its entries to a cluster with another `cluster_id` than the file's.
- **Cause:** The first proxy to answer decides the cluster, as it [did for `expire-holds`](expire_holds_ignores_configured_cluster.md).
- **Attempt:** `resolve_endpoints` took the `cluster_id` from the file, and the test passed. It was not kept. By reading, `BlockingClient` takes a
  known `cluster_id` for a cluster that it has reached, so it would wait 60 s for a stopped one. The load's own connections check no `cluster_id`,
  so one wrong address among several would still get writes. A fix needs a separate expected ID, and a check of every address.
- **Test:** `test_proxy_of_another_cluster_than_the_configured_one_gets_no_load`, an expected failure.
