# Limits that two cases with the same evidence explain

In each row, the product sees the same in both cases, and must answer differently. Other files have such pairs for
[reboots](rebooted-disks.md), [sole voters](outdated-members.md), [snapshots](commit-witnesses.md) and
[unconfirmed writes](unconfirmed-writes.md).

| Limit | First case | Second case |
|---|---|---|
| `confirm-disk` for a rolled-back disk | The disk has only rebooted, and the absent replicas hold nothing more. It must resume | It was rolled back, and only they hold the write. No learner, archive or proxy with it answers |
| A disk returns from another machine, on a file system that shows no remount | A process restarts, and must vote | The disk was rolled back to its state at that stop. The disk and `/dev/shm` are the same |
| A restore from a lagging source | The backup was taken at the last write | Later writes went to replicas and an archive that the command cannot reach |
| A takeover beside a region that is only cut off | The standby is down, so the region must serve | The standby has taken over. No message arrives in either case |
| `memory` durability and a power loss on a majority | No write followed the last flush | Acknowledged ones did. The disks are the same, so the cluster waits for `accept-loss` |
| A discarded request ID | A new ID, which must execute | The retry of one whose record and entry are lost on every replica |
| `REQUEST.GET` or `REQUEST.CANCEL` without `SINCE` | The ID was never sent | It has expired. The request names no time, and the index has no record |
| Mixed segments of 0.1.0 or 0.2.0 in a trimmed log with expired IDs | The segment is this log's, and may be the last copy | It is of another restore. It has no branch or hash, and the checkpoint's hash is a sum with the unknown trimmed terms |
| A copy of a 0.1.0 directory without file times | The original, which must count for the upgrade | A copy on a machine whose clock is behind, which gives its files the same times |
| Ticks that are not Unix seconds | A hold with tick T in seconds is due | T is in another unit, and not due. The ledger stores only the number |
| A new `log_id` after a move | The copies are the newest state, so the ID could stay | They are snapshots, and the originals have acknowledged more. Only the originals differ |
| An archive of 0.1.0 or 0.2.0 that begins late | It was configured late, so the answer is `TRIMMED` | It has lost its oldest objects. Neither release recorded the start; [guesses failed](archive-declarations.md) |
