# Replacing each machine lost the entries of an archive directory that the hosts did not share

- **Found by:** An independent tester (a model), on real processes, [with a URL as the path](url_as_archive_directory.md).
- **Symptom:** If all replicas create the directory at the same time, each trims to its own. Every replacement was ready without the
  trimmed entries, so the operator went on until the last copy was gone.
- **Cause:** The repair counted a gap as one that no source can supply whenever its own archive failed.
- **Wrong guess:** That a replacement cannot tell this from an outage of the store. In an outage, its peers cannot read the entries either.
- **Fix:** If its directory is missing, or does not list the gap's last position, the replica reads that position from its peers. If one
  serves it, the gap keeps the replica unready. For a missing directory, the `reason` names `log.archive_dir`. Older peers answer the same read.
- **Rejected, by reading:** No trim until the peers confirm that they see the same archive. An absent peer, a peer of 0.4.0 or a move would
  then fill the disks. The trims lose nothing, since each replica compares its own directory first.
- **Cost:** A replica with a gap and a failed mount is unready until it has the mount.
- **Regression (open):** An independent tester (a model) showed that a peer answers that read from its cache during an outage of all mounts,
  so the replacement stays unready. The fix stays, since the earlier bug lost entries. Requiring a second position was rejected by reading:
  one lost or expired object would then end the protection. `KnownIssueCachedBlockKeepsAReplacementUnreadyDuringAnOutage` shows it.
- **Limit:** It protects only an operator who waits for `ready`. Before the first such read succeeds, a peer's timeout looks like an outage.
- **Tests:** `PrivateArchiveTest`. Four of its five tests fail without the fix; the fifth is the outage. On real processes with a mount namespace
  for each host, the first replacement stayed unready.
