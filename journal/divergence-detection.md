# Replicas compare positions at every heartbeat

## Problem

A tester model let 0.2.0 discard request IDs while one replica was stopped. Their retries executed again, and the IDs expired
before the upgrade, so [no loss was counted](request-id-loss.md). The stopped replica replayed the log with the IDs, and fell
behind in position. It voided every later batch, but stayed ready. As the leader it returned `TIMEOUT`, and once a stale balance.

State hashes were compared only at checkpoint boundaries, 64 MiB of log apart by default.

## Options

| Option | Result |
|---|---|
| Stop at a committed batch whose `known_position` is after the tail | Not built. A proxy takes that position from any replica, so one replica that is ahead would stop all others at every replay |
| Send no result in a view until a majority has executed its initial log | Not built. Every failover would wait for the followers' execution and a heartbeat |
| Send the state hash of the final index in each heartbeat | Not built. It changes the wire format, and needs a hash for each entry on the ordering thread |
| Compare positions, and withhold results while one is disputed | Chosen. Heartbeats already have the final index and its position |

Positions never decrease, so a replica's own recent samples bound its position at the peer's index. A peer outside those bounds
differs. A replica that differs from a majority stops, as for a different hash. It fetches no checkpoint, because its disk is the
only evidence of the cause.

One differing peer, or an executed batch whose `known_position` is after the tail, does not show which side is wrong. The
replica then is not ready and sends no result until a majority, including itself, has matched at or after that index. It still
votes, so to the protocol this is message loss. The batch is evidence in the log itself, and precedes every later result.

The first version took the index and position of a heartbeat for a consistent pair. They were not while a checkpoint was being
adopted. The position is now 0 unless the storage has reported both together.

## Without any evidence

A leader could still answer between its replay and the first differing heartbeat. The only known cause needs a write of a
release before 0.3.0, and a deduplication window; without a window, the loss is counted. In exactly such a log, a replica now
treats the end of the old entries, or the checkpoint that it has loaded, as disputed. Other logs wait for nothing. A flag that
the first match clears would shorten later restarts, but it would have to be stored and transferred with checkpoints.

Reading the code for this showed two gaps. A peer's position between two own samples counted as a match, although the
difference may be 1; only an exact match counts now. And the results of forwarded batches reached their responder, which was not
disputed and sent them on.

## Limits

- A divergence that keeps the position is still detected only at a checkpoint boundary.
- With another cause, such as a nondeterministic state machine, a leader can answer before a peer's heartbeat shows the difference.
- While the third is down, two replicas that disagree answer nothing, unless the leader had matched the third.
