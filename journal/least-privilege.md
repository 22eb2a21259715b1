# A key for proxies, and proxies without an entry

A trial as a new user showed that a proxy's files could move the leader and take a backup. Proxies face the clients
and outnumber the replicas eight to one, so their files are the likeliest to leak.

## The key

The options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| A second key for administrative calls only | A proxy could still send view changes and syncs in a replica's name |
| An independent key ring for proxies | Two rotations, a new file on every replica, and twice the checks in `key` and `reload` |
| A key for each proxy, derived from its name | Isolates proxies from each other, but an autoscaler gives every pod the same Secret |
| One proxy secret, derived from each cluster key | Replicas need no new file, and one rotation replaces both |

The proxy's file carries the cluster key's fingerprint, so `status`, `reload` and `key` compare the same values on
every node. A datagram's sender and destination select the secret, so its header is unchanged. A sender caches two
ciphers instead of one, and no datagram is encrypted more often. Over TCP, a replica serves the proxy secret one
method, `history.read`, so a method that is added later is refused by default.

Wrong guess: that restricting keys and methods was enough. The deduplication retention changes by a log entry, and
replicas took any payload from a proxy, so the right to submit included the right to expire request IDs. Replicas
now drop a submitted control payload or batch group, at the cost of two byte comparisons a batch.

The price: proxies and replicas of different releases share no key with 0.1.0, so they cannot name each other's
version. `status` still names a replica of 0.1.0, and shows a proxy of 0.1.0 as failing authentication. A fallback
to `cluster.keys` would have spared the upgrade step, and left every existing cluster as exposed as before.

## The role

A command opts in to the role `transfer`. With a flag that marks privileged commands instead, an existing
application's own way to create money would have been open by default. Operations are checked in the canonical form,
so an account named `CREDIT` is not refused. Only a transaction from a `transfer` user is decoded again.

## Autoscaling

A stopped proxy was dropped from `status` because its port refused connections. A deleted pod's address refuses
nothing, so each scale-down would have failed `reload` and `key activate` for 10 minutes. A proxy now announces its
exit. If that datagram is lost, the 10 minutes apply.

An init container that formats every empty volume would make a replacement claim to have missed nothing. It
therefore acts only while a ConfigMap exists, and `format` still refuses if a peer has served.
