# A write-ahead log full of uncommitted entries

## Problem

Replicas that are cut from each other, but not from the proxies, accept batches up to `protocol.max_uncommitted_bytes`. A small log, or one
that a nearly full disk keeps from growing, fills first. After the heal there were two cycles:

- A follower needs capacity to store a payload that the leader has ordered. Capacity needs a checkpoint, that needs a commit, and that needs the follower.
- A full log counts as a stall, and a stalled replica was no candidate. With all logs full, nothing replaced a dead or restarted leader.

## Options

| Option | Verdict |
|---|---|
| Accept batches only into a fraction of the log | Insufficient alone. The log is released in order, so one old uncommitted record retains all later ones: padding, a backlog, the staged entries of failed view changes. It also cannot help a disk that 0.1.0 has filled |
| Drop unsynced entries | Unsafe: they may have committed on the fast path |
| Copy the oldest uncommitted records to the log's end | Frees padding only, and needs capacity too. Not built |
| Ordered payloads may exceed the capacity while nothing can be released | Chosen |

The excess is at most the other replicas' uncommitted entries, or a follower's backlog. It comes out of the disk's reserve, of which the log otherwise
leaves half. On a disk under 10 GiB the default of 128 MiB could exceed that, so the bound is now at most an eighth of the reserve.

The exception applies only once a checkpoint has covered the commit point for 50 ms. Otherwise a follower whose checkpoints are merely slow would ignore
`wal.max_bytes`, and on a full disk its payloads would take the segment that the record of the next release needs.

With real processes, a 64 MiB log and 30 s of 64 KiB writes during the partition, all five replicas were ready 0.2 s after the heal. Release 0.1.0 committed nothing in 25 s.
One run each.

A replica whose log has had no capacity for `protocol.disk_stall_timeout_ms` is no longer `ready`.
