# The proxy key reloads every proxy, and stops restarting replicas (open)

- **Found by:** A review of the documented limits.
- **Symptom:** In the simulator, probes with false disk marks made all five restarted replicas distrust their disks, and none led until
  `accept-loss`. On processes, the key file of one proxy reloaded another.
- **Cause:** All proxies share one symmetric key, and a replica cannot verify a proxy's record of its progress.
- **Tried:** Trusting a proxy's mark only after a reboot, as with its commit index. That ends the symptom without a reboot, and the other scenarios
  of old disks with proxies pass. It was not kept. A resumed memory snapshot, or a disk that has run on another machine, is rolled back without
  a reboot, and a proxy's mark may be the only evidence. The probe and the replica's files are then identical to those of the false report,
  and ignoring the mark would lose acknowledged writes.
- **Reload:** A proxy's systemd unit reloads it with that key file. With several proxies on one host, the call for another proxy is identical to that of
  the other's own unit. The key also forges a replica's notice of a reload, so refusing calls from other hosts would not help.
- **Not built:** A key for each proxy, and marks that the replica authenticates. Both change formats, and the commit index of a probe would still be the
  proxy's own conclusion.
- **Tests:** The expected failures `KnownIssueFalseMarksOfAProxyStopRestartingReplicas` and `test_key_of_one_proxy_does_not_reload_another`.
