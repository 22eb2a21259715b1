# A running proxy did not expose a rollback to before a member change

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** All voters returned to snapshots from before a `member add`, and spent the funds again beside the proxy that had acknowledged the debit.
- **Cause:** Nodes of different generations drop each other's probes, which carry the proxy's commit index.
- **Fix:** A replica takes the seal index in a proxy's announcement as that commit index, without adopting the Membership. A proxy that comes too
  late logs `commits_lost` once three discoveries have found an earlier generation of its log serving.
- **Cost:** None known.
- **Test:** `CommitWitnessScenario.*ProxyOfALaterGeneration*`.
