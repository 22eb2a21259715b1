# An empty old disk votes after an accepted loss

- **Found by:** The simulator, in seed 2018.
- **Symptom:** A replica took part in a view change without the entries that it had acknowledged.
- **Cause:** Its disk was from before `accept-loss`, with an empty log that the new one does not replace. Its peers were
  restarting, so no majority served their log. Their answers counted as those of empty disks, and confirmed the old one.
  It then joined their log as a voter, on the assumption that it had never voted in that epoch.
- **Fix:** A running replica joins as a voter only if the new log replaces its own. Otherwise it recovers.
- **Cost:** One recovery of a replica whose log was empty.
- **Test:** `EmptyOldDiskScenario.RecoversBeforeItVotesInAnUnrelatedLog`.
- **An old disk that only replicas of its replaced log confirm** (by reading): it joins the new log as a voter, although
  another disk of its replica has voted there. That loses nothing. Its f witnesses had never joined, so each earlier
  commit of the new log is on all f other members, and only those can lead its next view. If they are unreachable, the
  f+1 old disks serve the replaced log; see [swapped_volume_escapes_mark](swapped_volume_escapes_mark.md).
