# Assumptions about clients, the kernel and libraries

Two readings by models that wrote none of the code. The first worked largely from memory. The second
used the texts below. Most of its findings concern hosts that differ from the one used for development.

## Texts

| Name below | What was read |
|---|---|
| TLS | KeyUpdate, the record protocol and the closure alerts in the working group's source of RFC 9846, the revision of RFC 8446 |
| OpenSSL | Parts of the source of 3.0.21. The build links 3.0.22 |
| Linux | Parts of Debian 12's 6.1 source and documentation |
| man | `open(2)`, `fsync(2)`, `quotactl(2)`, `setpgid(2)`, `network_namespaces(7)`, `io_uring_setup(2)`, `io_uring_prep_write(3)` |
| RESP3 | The specification's sections on `HELLO`, errors and numbers |
| Clients | The handshakes of redis-py, node-redis, ioredis, go-redis, Jedis and Lettuce, as of August 2026 |
| S3 | The API descriptions and the signer in botocore 1.29 |

## Mismatches

| Assumption | What the text says | Change | Evidence |
|---|---|---|---|
| After a bad record it is enough to close | TLS: the receiver must send `bad_record_mac`, `record_overflow` and so on | The record layer sends the fatal alert, and nothing after one | Unit tests, with OpenSSL as the peer |
| `statvfs` shows the usable space | Linux, `ext4_statfs`: it reflects only project quotas | Also read the user's and group's quota | Virtual machine; unit test of the arithmetic |
| Memory limits are in cgroup version 2's `memory.max` | Linux: version 1 has other files, and `memory.high` throttles without a kill | Read all three | Virtual machine for version 1; unit tests on fake files |
| A process may use every core of its affinity | Linux, `sched-bwc`: a group over its quota is stopped until the next period, 100 ms by default. Polling spends that quota | A quota counts as that many cores | Virtual machine, through `cidrel doctor`; unit tests. The stalls were not measured |
| A missing `archive_dir` is a new archive | An unmounted directory looks the same. The replica archived to its own disk, and trimmed | See below | Unit test |
| Direct I/O aligned to 4 KiB works wherever the flag is accepted | man: the alignment is the logical block size, which `statx` reports | A file that needs more stays buffered | None: no such device was tried |
| A file with one link has no other name | A segment may be a symbolic link, whose target recycling would overwrite | It is not recycled | Unit test of the check |
| The SHA-256 in the signature suffices for an upload | S3: with an Object Lock retention period, `Content-MD5` is required | Sent with every upload | Unit test of the header. No S3 server was run after the change |
| Any host can be the TLS server name | RFC 6066, read only in quotations: not an IP address | Omitted for addresses | Unit test |
| Details may follow Redis's error text | redis-py compares `max number of clients reached` whole before it treats it as a connection failure | The exact text; the values are in the log | Cluster test with redis-py |

### Limits, on Debian 12's kernel

The development kernel has no quota format, so this ran in QEMU on Linux 6.1, with ext4, one replica,
and a CPU model without AVX. A large file took most of each resource.

| Situation | Before | After |
|---|---|---|
| 23 MB left of a 400 MiB user quota | Write accepted, no warning | `NOSPACE`; writes resumed once space was freed |
| 60 MB left of a version 1 limit of 1,000 MiB | Write accepted, no warning | `NOSPACE`; writes resumed once memory was freed |
| A quota of 2 cores on 4 | 4 cores | 2 cores |

The same run shows that the binary starts and commits without AVX-512. User-mode Linux was tried first,
and its init process crashed.

### The unmounted archive

| Option | Result |
|---|---|
| Require that `archive_dir` exists | A mount point exists while it is unmounted. |
| Refuse an empty archive once `archived_position` is above 0 | Trimming without an archive also raises that position, and a lifecycle rule may empty a bucket. |
| Refuse it while an untrimmed segment is known to be archived | Trimming continues during the outage, and ends that condition. |
| A marker file on the replica's disk, written at its first read from that directory | Chosen. A new or wiped replica still cannot tell. |

## Checked without a finding

| Assumption | Checked against |
|---|---|
| Nonces, additional data, padding, both length limits, empty records, a KeyUpdate at the end of its record, no interleaving, one answer to several requests, `user_canceled`, half-close, 2^24 records for each key | TLS |
| Sequence numbers start at 0, because no ticket is sent | OpenSSL, `ossl_statem_server13_write_transition` |
| OpenSSL has read nothing beyond the handshake | OpenSSL, `ssl3_read_n` and the assignments of `read_ahead` |
| The key derivation copies its input; the key log's line is erased; an absent `max_fragment_length` reads as disabled | OpenSSL, `hkdf.c`, `nss_keylog_int`, `t1_lib.c` |
| Other TLS libraries accept the record layer | Run outside the test suite: Java 17 with all three cipher suites, key updates in both directions and a half-close; GnuTLS with a key update; node-redis 4.5 |
| `COOP_TASKRUN` needs Linux 5.19, wakes a sleeping owner, and is safe with a peek | man; Linux, `__set_notify_signal`; liburing 2.3, `cq_ring_needs_flush` |
| A short io_uring write means an error | Linux, `io_write`, which continues a partial write by itself |
| `RWF_DSYNC` on a direct write uses FUA or a flush | Linux, `iomap/direct-io.c` |
| `F_SETFL` refuses `O_DIRECT` where it is unsupported | Linux, `setfl` |
| A new name needs a sync of its directory | man |
| Segmentation offload fails with `EIO` without checksum offload, and allows 64 segments | Linux, `udp_send_skb` |
| The orphaned process group of a local proxy gets at most `SIGHUP`, which reloads | man |
| `HELLO`'s fields and `NOPROTO`; no line break inside an error | RESP3 |
| `CLIENT MAINT_NOTIFICATIONS` may fail; `HELLO 3 AUTH default`; `INFO` with `loading:0` | Clients, with their default options |
| The canonical request; listings are sorted, and a 200 response may hold invalid XML | S3 |

## Not checked against a text

- The eight-lane SipHash was not compared with the paper or Intel's manual. Its test compares it with
  libsodium on random inputs, and only on a CPU with AVX-512.
- Edge-triggered `epoll`, short TCP reads, `flock` and orphaned writes, `sched_yield` and scheduling groups.
- Kernels 5.11 to 6.0, XFS, Btrfs, ZFS, NFS, and systemd.
- Client certificates and the pre-shared key handshake, which are OpenSSL's.
- ioredis, go-redis, Jedis and Lettuce were read but not run. Nothing ran against Amazon's S3.

## Left as they are

- Core reservations are abstract socket names, which belong to one network namespace. Containers that
  share cores therefore all reserve the same one. The manual gives the two remedies.
- Before Linux 5.14, and on NFS, user and group quotas are not seen. Inode quotas never are.
- A change of the CPU quota takes effect at the next start.
- A thread's cipher context keeps the last record's key until the next record.
- Reads of a stalled S3 archive share eight threads with state transfer.

## The first reading

It covered `src/{disk,wal,net,node,proxy,history,storage,ledger}` and `packaging/`, and compared the
proxy and the ledger with the public interface.

### An io_uring write outlives its process

The directory lock was assumed to mean that the previous process writes no more. A process that
submits eight direct 256 KiB writes and is killed was reaped before they ended in 99 of 100 trials, by
up to 16 ms (Linux 7.3, loaded machine). In 18 of 100 other trials, its write replaced a block that the
parent wrote after `waitpid`. In the log, both versions of the block would have valid checksums and the
same block number, so acknowledged records could be replaced unnoticed. A replica takes longer than
16 ms to start, so this needs a stalled disk.

| Option | Result |
|---|---|
| `flock` around each flush; wait when a segment is opened for update | Landed independently as 527f525. Two system calls per flush. The survey of the tail opens later segments read-only, so it could miss a write that landed afterwards, and not erase it. |
| Register the directory lock with the ring | Not built. The lock would last until the ring's asynchronous teardown, so every quick restart would have to retry it. |
| `flock` once per open segment; wait for all before recovery | Chosen. Nothing on the flush path. |

The test kills a real process. Without the wait it failed in 8 of 10 runs, and with it in none.

### `MULTI` reported an error for writes that took effect

redis-py's `pipeline()` sends `MULTI`, the commands and `EXEC` in one write. The application saw
`unknown command 'EXEC'`, an `ERR`, which promises no effect, and the account had been credited. The
manual said not to use it, which does not protect a default. Now the commands after `MULTI` are
refused. `MULTI` itself gets `OK`: a client that stopped at an error there would never send `EXEC`, and
its connection would refuse commands forever.

### Real calls dropped the handler's error number

The simulator's calls return the handler's `Error` whole, and the TCP transport returned only its
message. Storage tests for `EAGAIN` from a peer, so simulations passed while `cidrel backup` of a
cluster without a checkpoint failed (run), and a state transfer could not ask a lagging source for a
checkpoint (read). The number now travels in the response's label. I found this only while repairing
a mistake of my own: a starting node's refusal looked like a failed method to `cidrel fault`.

### No reply to the first command, under ThreadSanitizer

Not a fault of the proxy. In the child of a multithreaded `fork`, clang 19's ThreadSanitizer loses
edge-triggered events in `epoll_pwait2`. A ten-line program got 0 events there, and 1 without the
second thread or without the sanitizer. The disassembly of the interceptor has two calls of the real
function. The load generator already avoids such forks; see [load-generator.md](load-generator.md).

### Faults found by reading

| Assumption | What really happens | Change | Test |
|---|---|---|---|
| A removed file has no other name | The stepwise truncation destroyed an operator's hard link, or a symbolic link's target | Truncate only without links | Yes |
| An existing directory is durable | Its creator may have died before syncing the parent | Sync the parent | No |
| Removing a missing tail succeeds | `EROFS` on a read-only `/dev/shm`, `EPERM` for another user's file. Even `disk` durability then did not start | A warning at most | No |
| `io_uring_setup` implies `io_uring_enter` | A seccomp filter may refuse only the latter, and no flush would start | Probe it; fall back to threads | No |
| An io_uring write to a file never returns `EAGAIN` | Some kernels return it when the device's queue is full (axboe/liburing issue 766 reports it for reads), and the replica exited | Repeat it once on a kernel worker | No |
| OpenSSL's error queue is empty | The loop's thread also decrypts datagrams and loads certificates | Clear it before each read and write | No |
| The data disk is mounted first | Not with `nofail` in `fstab` | `RequiresMountsFor` | No |
| `/dev/shm` outlives the process | Not in a container, nor under `RemoveIPC`. The loss is detected | Documented | |
| Clients find the role in `HELLO` | Some read it from `INFO` | Added | No |

### Weaknesses that were removed

- A connection that does not authenticate is closed after 30 s.
- A `LOG.READ` leaves a replica that misses probes after 50 ms, instead of after the call's 3 s. Only
  once: lost probes must not restart a slow read of the archive forever.
- A replica that replays its log answers calls at once, with the reason. `status` still reports it as
  unreachable, because a reachable replica must have a view and a commit position.
