# Five suspected losses in `restore`

A tester model listed these as leads.

**A missing segment of the write-ahead log lowered the end silently.** Reproduced for the newest written segment: the
source ended at position 1,455 of 1,500, without a warning. Only a gap before later records was reported. The writes are
gone from that disk, and `--position` is required, so `restore` now says that the log is damaged or incomplete whenever
its replay finds that. `test_restore_reports_a_missing_newest_log_segment` fails with the earlier code.

**A damaged `history/bounds` or `history/cluster` blocked the restore,** also with an archive. Reproduced. `restore` shared
the strict checks of `verify`. It now warns and treats the file as missing, as a replica does. Each segment is still checked.
`test_restore_skips_damaged_history_metadata` fails with the earlier code.

**Without both manifests, `wal/` is unreachable.** Reproduced, and [open](restore_drops_wal_after_manifest_loss.md).

**A backup without a checkpoint names no state machine.** True, but no loss, by reading. The name protects the meaning of
state files, and such a backup has none. The restore executes every write from position 1, and fails unless each gets its
recorded reply, as it does from an archive alone.

**`verify --archive-of` shows the abandoned log after a restore from snapshots.** Seen only for about a second after the
start, while the new log had no archived entry. The old log is then all that the archive has, and `verify` describes it
correctly. From then on it asked for `--log-id`, and listed both logs, without any write by a client.
