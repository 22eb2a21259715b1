# An original disk could revive a replaced log

- **Found by:** A tester model, as a lead. A scenario confirmed it.
- **Symptom:** A replica runs on an empty directory, and takes part in an `accept-loss` while f others are down. Its
  original returns to the same path. With those f, it served the replaced log, which lacks the later writes.
- **Cause:** The mark in `/dev/shm` belongs to one directory. A recovery tells f+1 peers of the replacement, but
  `accept-loss` tells only f.
- **Fix:** A second file in `/dev/shm` names the directory that last took part at a path, for each cluster and replica.
  Another complete directory from that path counts as a copy.
- **Cost:** Originals that return after a restore has served at their paths need all replicas, and get a new `log_id`.
- **Limits:** After a reboot or on another machine, nothing shows it, as in [rollback_across_reboot](rollback_across_reboot.md).
- **Test:** `OldDiskScenario.OriginalDoesNotReviveAReplacedLogAtThePathOfItsReplacement`.
