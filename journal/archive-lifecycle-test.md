# What the lifecycle test catches

`test_no_step_loses_or_mixes_entries` shuffles ten steps, and stops at its first failure. On release 0.2.0, each of its
three seeds failed at another bug:

| Seed | Step | Failure | Bug |
|---|---|---|---|
| 0 | `mount_empty_archive` | `TRIMMED` for an archived position | `empty_archive_answers_trimmed` |
| 1 | `accept_loss_without_archive` | An abandoned write at an acknowledged position | `reenabled_archive_serves_abandoned_writes` |
| 2 | `mount_outdated_copy` | An acknowledged position is missing from the archive | `stale_archive_copy_at_same_path` |
| None; run alone | `unmount_archive` | `verify` calls a missing archive intact | `missing_archive_directory_passes` |

Each of the other six steps passed there when it ran alone, once. So `move_archive` does not show `archive_move_leaves_gap`,
and `restore_from_data_directory` does not show `restore_omits_write_ahead_log`, whose writes the archive supplies.
