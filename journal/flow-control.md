# One flow controller in a proxy

## Problem

Seven rules in three classes could delay a command, each added for one incident. A batch's size was the least of
three limits, and its time the latest of two, so no test of one rule could show that it was the one that acted.

| Rule | Signal | Now |
|---|---|---|
| `protocol.max_in_flight_bytes` | None | The window's maximum |
| Congestion window, on bytes without a result | Loss | A loss halves the window |
| Admission window, on uncommitted bytes | Timeouts | Timeouts reduce the window to 4 KiB |
| Batch spacing | Queueing on the path to the leader | One term of the spacing |
| Backlog spacing | Over 32 batches in flight | The other term |
| At most four writes after reads on a connection | None | Removed with [pipelining](pipelining.md) |
| Backoff of deferred commands | A disk read at the leader | Kept in `Batcher`. It is a retry timer of one command, and delays no other connection |

## What merging the windows changed

- The window counts uncommitted bytes after a loss too. With forwarding, a result arrives only at the commit, so
  the two counts had become the same.
- There is one slow growth rate, an eighth in a round trip. The admission window had a sixteenth.
- A window reduced by a loss is also restored once it has delayed no command for a second. Before, a lightly loaded
  proxy kept it until it had sent 7 MB.
- After timeouts, a batch takes a quarter of the window, as after a loss, instead of all that is free.

The congestion and overload scenarios pass with unchanged bounds. Of 300 random seeds, 294 halved the window, 210
reduced it after timeouts, and 44 restored it. No gain in speed was expected, and none was measured for it.

The two terms of the spacing were not merged. A stall yields no round trip, so only the count of batches shows it.
