# A proxy is ready while no majority is connected

- **Found by:** An independent tester (a model).
- **Symptom:** Two of five replicas were down, and a partition divided the others, all of which the proxy reached.
  Nothing committed, but `/readyz` was 200 and `proxy_has_quorum` was 1.
- **Cause:** `Submitter::has_quorum` accepts a majority of replicas that answer as `normal`. A replica that cannot start
  a view change keeps that state, and its `Reply` does not report that it suspects the leader.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueProxyIsReadyWithoutAConnectedMajority`.
