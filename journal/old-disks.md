# Old disks

## Problem

Release 0.1.0 judged a restarted disk by the marks that f peers had recorded for it. Those peers can be the
ones that missed a write: D and E are down, C's directory is copied, X commits on A, B and C, A and B stop,
and C restarts from the copy with D and E. The three served without X. When A returned, it dropped X with no
log event, because an idle replica never stored its final commit point, so X looked uncommitted.

## Options

| Option | Outcome |
|---|---|
| Every restart needs f+1 peers | Rejected: a bare majority could not resume after a power loss |
| Inode number, birth time and change time of a file that never changes | Chosen. The change time is what exposes `cp -a` into the existing files |
| The device number, or `f_fsid` | NVMe devices can be renumbered at a reboot, and XFS derives `f_fsid` from the number, so a power loss could make every disk suspect. Chosen instead: the serial number in sysfs, and `f_fsid` only where it is not the device number. Not tested on a real restored volume |
| Record the inode of every log segment | Needs a durable write for each segment. `rsync -a` is the case that needs it, and a stateless test finds that: a file that was modified before it was born |
| A high-water mark in a file beside the directory | The parent may be read-only or on the same volume, and an exact mark costs a second flush for each vote |
| A high-water mark in `/dev/shm` | Chosen: exact, and two memory stores for each poll. It ends with a reboot |

A mark that is ahead proves a loss, so the disk counts as incomplete. If that holds for a majority, the operator
must accept the loss, which also tells the consumers.

A copy proves nothing: moving a stopped replica to a larger disk is legitimate. Treating copies as incomplete
would stop a cluster whose disks were all moved. The first design, "f+1 peers answer, and none has a later
mark", loses X with two old copies (B and C) beside D and E. With a absent replicas and k copies, of which at
most f are old, every commit is visible only if a + min(k, f) <= f. That leaves two cases: f+1 original disks,
from which the copy recovers, or no absent replica. In the second, exactly a majority resumes, best logs first,
so that the view change must read the best log. The view change itself needed no new rule.

The verdict must survive a crash before the replica has acted on it. It is stored with the log's last sequence,
and holds until the log grows: a restarting replica appends nothing. So no log record changed, and nothing runs
in the background.

## When nothing detects it

An idle replica now records its commit point within 100 ms, and at a shutdown. One whose committed entries a
leader lacks stops as `diverged`, with its data intact. The first version checked that only in view changes. The
test on real processes showed the old disk leading the *same* view number a second time, with the holder as its
follower, so the check is now on the leader's heartbeats.

## Cost

`chown`, `chmod` or a hard link of `identity.anchor` changes its change time. Such a start needs f+1 peers.

## Copies need a new `log_id`

The second case above was a mistake. Snapshots of all disks look like a move, so the cluster reused positions under the same
`log_id`. On real processes, the archive then kept the abandoned writes, a restore yielded 500 of them, and one returning
checkpoint stopped both healthy replicas.

The first fix made such a cluster wait for `accept-loss`. That broke plain moves and a Kubernetes `fsGroup`, which had worked
in 0.1.0, and after a crash the best single log can lack a write of the fast path. So the second case is back, under a
[renewed `log_id`](log-renewal.md).

A false copy is costly. A backward step of the wall clock can date a log segment to before its birth, so the test for
`rsync` also needs a later change time. A segment that is renamed once the clock has passed its birth again still counts.

## Relabeled volumes

A container runtime with SELinux sets an extended attribute on every file at each start. That changes the anchor's change
time, so a restart beside two absent replicas stopped the cluster, and a restart of all pods changed the `log_id`.

| Option | Outcome |
|---|---|
| Ignore the change time, since a rebooted disk is unconfirmed anyway | Rejected: `cp -a` into the files of all replicas would reuse positions under the same `log_id` |
| Ignore it while the mark in `/dev/shm` survives | Chosen, since the mark exposes any rollback. Not enough: a new pod has a new `/dev/shm` |
| Blocks allocated past the anchor's end, which `O_TRUNC` frees | Not built: it depends on the file system |
| A new anchor at each start and stop | Not built: a crash between the anchor and its record makes a false copy |
| A stop marker that names its own inode and the last record, removed at each start | Chosen. A restored marker has another inode or another record, and a torn one is merely invalid |

A relabel after both a crash and the loss of the mark still counts as a copy: those files equal the ones that `cp -a`
leaves. The runbook had used `chown -R` to force a new `log_id`, and now deletes `identity.anchor`.
