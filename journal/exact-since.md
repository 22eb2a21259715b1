# Which version gates a changed rule of execution

## Problem

Three fixes change what a logged write does: `SINCE` beyond the tail, the bound of an unknown loss of request IDs, and the
kind of an extension's pinned value. Release 0.4.0 must never execute such a write, and a replay must know which rule applied.

## Options

| Option | Result |
|---|---|
| The next execution version | Rejected. That version is the highest that a program declares, so an own program on 0.4.0 may have finalized 3 already. Its new proxies would then log entries that its old replicas stop at |
| Cluster version 3 | Chosen. Only the library sets it |

The executor does not know the cluster's versions, so the proxy writes its choice into the log.

| Carrier | Used for | Why |
|---|---|---|
| The batch attribute `has_exact_since` | The rules of `SINCE` | The first batch of any client must bound the loss. A replay of the history does not deduplicate, so it needs none of them |
| The same attribute | The deferral of writes in an entry with large mutations | It came before the release of that version, and a replay of the history defers nothing |
| `kExtensionMarker` before the command | Pinned values | The rule changes the state, and the history keeps commands but no batches. The fingerprint omits the marker, so a retry across the upgrade is the same command |

A bit in the branch's program fingerprint would also reach the history. But a group can mix batches of both kinds, and old
branches are merged.
