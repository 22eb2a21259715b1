# A refusing proxy stopped the cluster at later reboots

- **Found by:** A tester model, as a regression of [the proxy's check of new leaders](proxy_that_saw_write_misses_rollback.md).
- **Symptom:** After `commits_lost`, single reboots left two of three replicas recovering.
- **Cause:** The proxy went on reporting the lost commits and marks, and replicas kept its first report until the next view.
- **Fix:** A refusing proxy reports neither. A replica keeps no report while it leads or hears its leader.
- **Test:** `OldDiskScenario.RefusingProxyDoesNotDisturbALaterReboot`.
