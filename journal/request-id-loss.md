# Only a restore discards request IDs

## Problem

Through 0.3.0, `accept-loss` removed IDs from one replica's index, outside the log and outside every state hash. Each replica
that missed that change could answer a retry differently. A count in the heartbeats, a plan file on the peers and a trial replay
each closed one case, and six known issues remained. `--accept-changed-replies` changed a balance from 500 to 741 under one `log_id`.

## Options

| Option | Result |
|---|---|
| Identify each plan in the heartbeats | Not built. It repairs one of the six issues |
| Log the loss as an entry | Not built. The entries before it need the lost records, and each replica has lost others |
| Regain the IDs from an intact peer | Not built. A replay would then skip acknowledged writes that reused them |
| Found a new cluster without the IDs | Chosen. No old directory can join it. It costs a full restore |

The restore salvages the damaged runs of one source. No state hash covers the result, so the hash of the remaining records is
part of the new log's origin: replicas that were restored with different IDs do not serve together.

The trial replay is now the restore's own replay, under the rule for [unconfirmed writes](unconfirmed-writes.md). A run's prefix
blocks usually survive damage to its records, and have 52 bits of each lost key. The replay gets a placeholder record for each
logged request with such a prefix. So an answered retry stays a retry, where 0.3.0 could only refuse or repeat it.

A tester model showed that a placeholder also suppressed the reuse of an expired ID. That write got no position, so nothing
was unconfirmed, and the restore exited with 0. Now any write command after the last matching hash makes the source incomplete.
If a hash contradicts the placeholders under a window, a second replay takes the lost records to be as old as possible.

## Data of earlier releases

- The first version compared entries of 0.1.0 and 0.2.0 with salvaged runs in the source's directory, so it always failed for such
  data. A tester model found that; `test_restore_discards_lost_ids_of_release_0_1_0` covers it.
- Heartbeats still compare `id_loss_count`.
- 0.2.0 counted no loss. The first start raises a count of 0 if a position above the window's threshold has no record. Without a
  window, the runs' record counts suffice; with one, it reads the runs once. Manifest version 5 records that this was done.
  A cluster that was restored under a larger window can lack the record of a reused ID, and then gets the count needlessly.
  The cost is a checkpoint transfer, and that a run which no peer can repair may need a restore.
- A replica with a leftover `id-loss-plan` ignores all messages until each peer has reported its count. Delaying only its
  execution was the first design. Its votes would then let a replica without the file answer retries that the absent source
  later executes.
