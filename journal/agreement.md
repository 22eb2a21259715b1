# Settings that nodes must agree on

## Problem

Each node trusted its own file. A proxy that listed 1 of 3 replicas acknowledged a write on the leader's
vote alone. A proxy of another application sent opcodes that the replicas decoded as their own. Reading the
code for the same kind of fault found more:

| Difference | Effect before |
|---|---|
| One replica has `durability = "memory"` | Its unflushed votes complete quorums of a `disk` cluster |
| Same state machine name, other commands | A replica skips batches as malformed, or runs another command |
| One replica has `dedup.retention_commands` | The whole cluster forgets request IDs once that replica leads |
| The operator's file lists too few replicas | `accept-loss` and `backup` count a wrong majority |
| The operator's host has another request ID key | `backup` stores a key that cannot open the backup |
| Another message version | Both sides drop the messages without a word |

## Where to check

| Option | Verdict |
|---|---|
| Mix the settings into the encryption key | No cost per message, but a mismatch looks like a wrong key, `status` cannot reach the node, and the simulator has no encryption |
| A handshake for each transport session | Needs state that both sides lose at different times, and a round trip after each restart. Also invisible to the simulator |
| Fields in `Submit`, `Reply` and `Heartbeat` | Each new message can forget the check. `Heartbeat` had the replica count, and `Sync` did not |
| **A fingerprint on every message, above the transport** | Chosen. 8 bytes, one copy and one hash lookup for each message. Stateless for safety, and the simulator runs the same class |

A fingerprint cannot say what differs, so a mismatch triggers an exchange of names and values. Calls over TCP are
rare, and carry the values themselves. The same exchange tells a replica the name of each new proxy, which is how
`status`, `reload` and `key` find proxies that a file lacks. They call the source address of its datagrams, because
the configured one may be a name that several hosts share.

Replicas of release 0.1.0 answer no message of another version, so a newer proxy would see only silence. At first it sent
silent replicas a `Probe` of version 4, whose reply revealed the version. The [proxy key](least-privilege.md) ended that.

Both directions were tried with the binary of 0.1.0. With the comparison disabled, scenarios S20 and S21 fail, and
so do 2 of 100 random seeds.

## When to record the settings

Recording at a directory's first start, as 0.1.0 did for the state machine, makes a typing error permanent. Recording
in `format` misses replaced disks, restores and old directories. So the record is written when a majority first
agrees, which precedes the first stored command on every path.

`durability` is not recorded: changing it for all replicas is a documented operation.

## The dedup window

Refusing peers with another `dedup.retention_commands` would have made each change of it an outage, typically
when space is already short. Heartbeats carry a fingerprint of the value instead, and a leader proposes its value only
if a majority has it. A rolling restart still changes it.

## Reload

Reaching an unlisted proxy is not enough, since it rereads its own file, which may still have the removed user. So
each node reports what is in force, and `reload` compares that with the operator's file. A setting that needs a
restart is printed but is no failure, because editing it and reloading for another reason is harmless.

Replicas first kept their list of proxies in memory only. A proxy that was paused while all of them restarted then
escaped a reload, so each now stores it.

## Naming release 0.1.0

The proxy key changed the keys of datagrams but not their version, so an old proxy looked like a forged one. Datagrams now have
version 2. A header of version 1 with a known key ID is reported with its source, without authentication, since it only adds a
line to the log and to `status`. An old replica logs the unknown version in turn. A new proxy gets no answer from old replicas,
so only `status` and their logs name that case. Both directions ran against the binary of 0.1.0.
