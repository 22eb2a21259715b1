# Answers that claimed more than was known

Six answers of release 0.1.0 stated as a fact what their source could not know. Each has a test in
`tests/cluster/test_answer_accuracy.py` or `tests/unit/history/archive_test.cc` that fails on that release.

## The end of a backup

A backup ended at the newest position that a replica had committed. But the proxy decides commits, so with 100 ms between
replicas the backup lacked a write that was acknowledged before it began.

| Option | Verdict |
|---|---|
| `LOG.TAIL` through a proxy | Needs a live proxy, a user and perhaps a certificate |
| A submitter inside the command | Needs an event loop and UDP to every replica |
| A read index from status reports | **Chosen**: it uses the calls that the command already made |

Every acknowledged write is in the log of a leader whose view a majority still reports. The backup waits until a replica has
applied that log's end. The simulator runs this barrier all the time under random faults, on reports taken at different moments.

## `TRIMMED` for archived entries

There were two causes. A replica told an unmounted archive from a new one by a marker on its own disk, so a replaced disk
started a private archive under the mount point, and reported its first position as the oldest. With each disk replaced in turn,
that would have lost entries. The marker is now inherited from peers, and only a majority can declare an archive new.

And the proxy answered `TRIMMED` once one replica said so and the others had been *asked*. Now each must have denied having the
entry. A damaged or missing local copy counts as a denial; otherwise one bad segment beyond its peers' retention would give
`TIMEOUT` forever. The simulator unmounts the archive on random replicas.

## Old entries after a restore

A restore kept the log from the backup's first position, even when it was given the archive. Copying the archive to each disk
cannot work at 5 TB a day. Reading the source's archive forever would tie the new cluster to old credentials and to a log that
continues differently. So old entries go to the new cluster's archive, and to its disks only if it has none.

## An idle archive

Only finished segments were archived, and only they counted as unarchived. Ending a segment on a timer would leave 3 million
small files a year in one directory. Instead the entries in memory are uploaded after 10 s, and the segment stays open.

## `WITHTIME`

The node's clock was the wall clock at start plus monotonic time. It now compares the two every 10 ms. The offset is clamped
between two monotonic readings, so it needs no threshold, and moves only after a real step. The protocol already absorbs jumps.

## Errors and large numbers

"Was not submitted" was true of an attempt, but a library that resends by itself shows it to a caller who made one call. The
texts now say that an earlier attempt may have taken effect. The examples report every error as an unknown outcome, with an
exit status that differs from a decline's.

node-redis 4 rounds integers while it parses them, and has no hook. Sending only large values as strings would give a field two
types, so `CLIENT NUMBERS STRING` sends all balances and amounts as strings.
