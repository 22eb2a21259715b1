# A short outage handed a cluster to a mistaken restore

- **Found by:** an independent tester (a model), who attacked the lineage rules on real processes.
- **Symptom:** Snapshots of former voters served a renewal. After a partition of 2 s, the real voters stopped, and a
  proxy answered from the snapshots.
- **Cause:** The time of the last service was sampled only by discoveries, which a serving voter does not run. Proxies
  had no such timeout.
- **Fix:** Each member samples it every 400 ms, and voters report whether they have served in the last 10 s. Replicas
  and running proxies both heed that.
- **Cost:** A proxy follows a renewal up to 10 s later while a voter of the previous log still answers.
- **Test:** `LineageScenario.ShortOutageDoesNotYieldToAMistakenRestore`.
