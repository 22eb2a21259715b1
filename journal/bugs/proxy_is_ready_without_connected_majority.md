# A proxy and a leader were ready although nothing could commit

- **Found by:** An independent tester (a model).
- **Symptom:** A proxy that reached three replicas without links between them reported a quorum. While a link dropped every large
  batch, all nodes were ready.
- **Cause:** The proxy counted each replica that answered as normal. Nothing looked at the progress of commits.
- **Fix:** Unless the leader reports a majority, a replica counts only if it exchanges heartbeats with the leader, which its replies
  already showed, or if a batch has just committed, since fast commits need no such link. The leader and the proxies are not ready
  once entries have waited for 5 s without any commit.
- **Cost:** After a second without a commit, a proxy refuses commands that might have committed on the fast path without any link between replicas.
- **Tests:** `ReadinessScenario`.
