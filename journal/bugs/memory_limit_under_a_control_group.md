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
directory survives no reboot either, and nothing was changed for it.
