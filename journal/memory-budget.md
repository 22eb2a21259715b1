# One memory budget

## Problem

The bounds of the caches and buffers were separate constants that summed to 5.6 GB. They fill only when a follower is
away or the disk lags, so a small machine worked until the first fault. In a control group the replica then refused
writes for good, since its heaps never shrink. `storage.memory_limit_bytes` counted only the state: with 512 MiB and a
follower down, the leader reached 912 MB.

## Options

| Option | Verdict |
|---|---|
| Shrink caches when memory runs low | The heaps keep freed memory on purpose (memory-stalls.md), so nothing would come back. It is also one more controller. Not built |
| An accounting allocator | Each allocation needs a failure path. Not built |
| Scale every bound at start-up, and give the state the rest | Chosen. The state can then never take what a fault will need |

The price is that a replica refuses writes while its buffers are empty: with 16 GiB the state gets 11.7 GiB, and had
15 before. A bound that the operator changed is kept, because tests and unusual loads raise one on purpose.

The log, the history, the recent request IDs and the mutations are all released by a checkpoint. So one bound on their
sum starts an extra checkpoint, instead of four bounds. The interval itself must be equal on all replicas, which compare
their hashes at its multiples.

## Measurement

Three replicas with a limit of 1 GiB and 130 MB of state ran 100,000 commands/s, and a follower was paused for 50 s.
No command failed, and no replica warned. The peak resident sizes were 471 and 495 MiB, and 640 MiB for the follower, against
589 MiB planned besides the state. They wrote about three checkpoints a second.
