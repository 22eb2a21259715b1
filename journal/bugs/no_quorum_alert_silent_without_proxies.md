# No critical alert fired when every proxy was down

- **Found by:** A tester model, with a real Prometheus.
- **Symptom:** With all nodes killed, only the warning `CidrelNodeDown` fired.
- **Cause:** `CidrelNoQuorum` aggregated a metric that has no series without a running proxy.
- **Fix:** Every scrape target of the job contributes a 0, whether it is up or not.
- **Cost:** The alert also fires for a job that lists no proxy. The rules already require one job for each cluster.
- **Test:** The last case of `tests/cluster/alerts_test.yml`, which fails with the earlier rule.
