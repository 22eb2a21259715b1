# The memory limit under a real control group

A review noted that no process had run under one. Each replica was put in its own group of version 1, with
`memory.limit_in_bytes` equal to `storage.memory_limit_bytes`, 512 MiB. Each script ran once. Version 2 was not available.

| Script | Highest usage of a group, MiB | Killed |
|---|---|---|
| `log_reads_exceed_memory_limit` | 275 | No |
| `read_burst_exceeds_memory_limit` | 177 | No |
| `read_replies_exceed_memory_limit` | 172 | No |
| `memory_nospace_needs_restart` | 203 | No |
| `transaction_undo_logs_exceed_memory_limit` | 325 | No |
| `log_replay_exceeds_memory_limit`, with its data on a disk | 246 | No |
| The same, with its data on a tmpfs of 8 GiB | 512 | One replica |

A tmpfs charges its files to the writer's group, so in the last row the log itself used up the limit. Such a data
directory survives no reboot either.

## Files on a tmpfs (open)

- **Cause:** The replica sees that its memory is exhausted, but a follower stores whatever the majority commits, until a write gets `ENOSPC`.
  A tmpfs that is larger than the limit never returns that.
- **Tried:** `get_space()` reported a tmpfs as no larger than the memory left in the control groups. The write-ahead log asks before each
  segment, so a history of references stayed within 512 MiB while 2 GiB were written. A history of copies asks nothing, and passed the limit
  as before. The attempt was undone: a whole fix must fail every write of a file as a quota would.
- **Test:** The expected failure `test_files_on_a_tmpfs_stay_within_the_memory_limit`. It and the attempt used a mock of the group's files.
