# A starting proxy followed a stale renewal

- **Found by:** an independent tester (a model), whose script for [restored learners](restored_learners_serve_beside_voters.md) still failed
  now and then.
- **Symptom:** A proxy that started within 1.5 s after the partition had healed took the renewal, although it reached the serving voters. It
  returned an old balance until the renewal stopped, and then only `TIMEOUT` until its next restart. That happened in 3 of 4 runs.
- **Wrong guess:** That it was only an outage.
- **Cause:** The renewal's announcement overtook the first discovery. The proxy adopted it, and marked the original as replaced.
- **Fix:** Before its first discovery has ended, a proxy follows no announcement of a renewed log. All 4 runs then had the right balance.
- **Cost:** On a renewed log, a proxy's start waits up to 0.5 s for an unreachable replica.
- **Limit:** A proxy that starts during the partition still takes the renewal.
- **Test:** `StartingProxyDiscoversBeforeItFollowsAnAnnouncedRenewal`.
