# A transfer drops an entry's last copy after a peer's log is lost

- **Found by:** A tester model. 6dfbf6b has the bug too.
- **Symptom:** The only replica that executed an entry loses it from both its history and `wal/`, by a flipped bit under a
  reference segment or by a disk replacement. The entry is then permanently missing from `LOG.READ`.
- **Cause:** The [earlier fix](seed_40297.md) needs a peer's log. Without one, `Replica::adopt_checkpoint` drops the intact
  copy above the commit point.
- **Fix:** The replica [saves its own log](../history-gaps.md), and the request hash proves which entries were committed.
- **Test:** `TransferKeepsTheLastCopyOfAnEntryAfterADiskReplacement`.
