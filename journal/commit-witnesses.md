# Learners and the archive witness the voters' commits

## Problem

An independent tester (a model) rolled back every voter's disk across a reboot, and spent the same funds twice under one `log_id`,
beside an archive with 900 later entries. A running learner was ignored likewise. The manual called this undetectable.

## Design

`CommitWitnesses` gives a leader two kinds of evidence, each only under its own `log_id`.

- **A learner** sends its commit point while no leader is known to store it. Like a proxy's, it keeps a rebooted candidate with a
  shorter log from installing a view. A leader compares the hash, from its disk if the learner has diverged.
- **The archive.** `ArchiveWitness` reads the log's last intact archived entry [whenever several disks may be old](bugs/archive_witness_needed_rebooted_leader.md), and retries every second during an
  outage. The leader's position must reach it, and the command, the reply and the request hash must match.

A deposed leader rightly lacks later commits. So a leader acts only once a majority has answered it in its view after the evidence
arrived. Until then it sends no result and completes no recovery. It then marks its disk incomplete, and so does each successor, until
too few remain. That is the state that `accept-loss` ends, under a new `log_id`.

| Option | Result |
|---|---|
| Stop as `diverged` | Rejected. `accept-loss` ignores such replicas, and a restart would stop them again |
| Add the commit point to `LearnerRequest` | Rejected. 0.4.0 would drop the request. It drops the new messages instead, and counts them as invalid |
| Compare the learner's commit view with the leader's view | Rejected. A [replay can lower that view](bugs/low_view_page_committed_deposed_result.md) |
| Use the archiver's conflicts | Rejected. They include entries that differ only in their time |
| Read the archive at every start | Failed. A tester stopped a healthy cluster with a clone that shared its archive. After a reboot of all voters, that clone still equals a rollback. A process restart before the archive answers ends the comparison |
| Give up at a damaged object | Failed. One flipped bit hid a rollback, so the previous object is read |
| Give the evidence only to the current leader | Failed. Its successor let it recover before the next report |
| Compare only hashes in memory | Failed. A log that every voter has executed leaves memory at once |

## Cost and limits

After a reboot, a restart takes up to 1 s for an archive that does not answer. The first version withheld results meanwhile, so a
ready cluster answered `TIMEOUT`. Each start after a reboot downloads one object. Writes
that were acknowledged before a late witness appears stay acknowledged, and the cluster then stops. A learner whose index has left the
voters' write-ahead logs only stops itself.

## A resumed memory snapshot

A peer that has heard the original echoes a heartbeat that the resumed process never sent: a later one, or one within its own
silence. The replica then recovers. It can still vote before that echo arrives, or with peers that never heard the original; to
those, its messages equal the ones after a pause. Disk marks were rejected as the evidence, because a running replica soon passes them.
No real snapshot was resumed: `ProcessResumedFromASnapshotRecovers` injects the echo.

## Tests

`tests/cluster/test_commit_witnesses.py`.
