# Replaced disks forgot the cluster's versions

- **Found by:** An independent tester (a model).
- **Symptom:** After all disks of a new cluster had been replaced, a restart gave the versions 1 and 1. Running proxies
  committed nothing, and the retry of an acknowledged command of version 2 got `ERR`.
- **Cause:** `GenerationManager::open` stored a discovered Membership only above generation 0.
- **Fix:** Every member stores generation 0: at once if a peer has supplied its versions, and otherwise when it is first
  ready. A directory of release 0.4.0 without the file takes the versions from a peer, from a running proxy, or from the
  newest 2^24 commands of its log.
- **Cost:** That scan delays one start of such a directory, also of one that release 0.3.0 has founded. If no source
  shows version 2, the cluster has version 1 until `upgrade finalize`: nothing on the disk names the founding release.
- **Test:** `test_replaced_disks_keep_the_versions`,
  `test_directories_without_a_membership_take_the_versions_from_the_log` and
  `ProxySuppliesOnlyTheVersionsThatAReplacedDiskMayLack`.
- **Rejected:** Assuming version 2 without the file. It would finalize the upgrade of a cluster of release 0.3.0.
- **Still open:** Two cases have identical evidence: directories without the file, and with only commands of version 1. Release 0.4.0 has replaced
  every disk of a cluster that it founded, which should get version 2. Or it has replaced every disk of one that 0.3.0 founded, which must keep
  version 1 until the operator finalizes. Empty disks cannot tell either. `test_versions_survive_without_a_file_a_command_or_a_proxy` is the expected failure.
