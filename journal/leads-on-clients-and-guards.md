# Leads on clients, guards and secrets

Independent testers (models) listed these suspicions about release 0.4.0, most by reading. Each was checked against the code
of 0.4.1. A name is a file in `bugs/`, which names its test.

## Fixed

| Lead | Where |
|---|---|
| A missing segment stops live consumers; a pool of idle connections shrinks replies | `lagging_consumer_delays_live_consumers` |
| `BLOCK` is slow through a learner | `learner_delays_blocked_read`, at low rates |
| The first local position outlasts a change of `log_id` | `LogReader::drop_cached_pages` resets it; checked by reading |
| A retry joins a dropped batch | `retry_joins_dropped_batch` |
| `expire-holds`: one refusal or unresolved name ends it, one exit status, a low `--rate`, a hold that stays due | `expire_holds_stops_at_faults`, `expire_holds_trusts_fast_clock` |
| The index of due holds is not counted as memory | `due_holds_are_not_counted_as_memory` |
| The error of `export` names a key that it does not read | It also names `--compatible-programs` |
| `refund` pays for a declined capture; counters are never deleted | `card_service_miscounts_late_authorizations`, `card_service_never_frees_counters` |
| Two structs are named `LogRange` | `two_structs_named_log_range` |
| A rollout removes the majority; an interrupted `format` | `kubernetes_format_and_rollout` |
| A removed member restarts forever | `removed_member_restarts_forever` |
| Alerts mix generations, pending voters and learners | `redundancy_alert_mixes_generations` |
| Membership changes, backups and `declare-archive` are audited poorly; a flood or a crash loses events | `audit_events_name_too_little` |
| A byte order mark in credentials; a password in an error | `byte_order_mark_in_credentials`, `config_error_quotes_password` |
| An outdated file redirects members; `add-replica` reuses a name | `member_addresses_in_the_log`, `tools_count_tables_as_voters` |

Large replies through zone relays and refusals after a rise of the delay have their own files.

## No bug

| Lead | Why |
|---|---|
| The role `transfer` restarts a counter | It gains nothing: `transfer_role_restarts_counter` |
| `declare-archive` needs no cluster key | Whoever can write to the store can also delete its objects, and the store can verify no key of the cluster |
| A datagram is replayed after its receiver's restart | `test_replay_after_a_restart_changes_nothing` resends all traffic of a run, with expired request IDs and a view change. The transport admits it, and nothing changes. Refusing it would need a handshake before each peer's first message, or trusted clocks |
| The cluster key lets its holder act as a replica | Every replica has only that key to prove that it is one |
| A node's last line is not JSON | It is every command's `error:` line, which scripts read. The manual now says so |

## Open

| Lead | Why no fix was found |
|---|---|
| The proxy key calls every proxy's `reload` | A proxy holds only that secret, so it cannot tell the cluster key from it, and its own unit reloads it with that key. A fix needs a key for each proxy, or signatures and a new format of `proxy.keys`. `reload` reads only the proxy's own files |
| The proxy key forges reports of old disks | Replicas could authenticate their disk marks. But the commit index of a probe is the proxy's own conclusion from a quorum, and proving it needs a signature in each reply. Ignoring both reports would hide rollbacks that lose writes: `proxy_key_stops_restarting_replicas` |
| Wrong passwords from one address delay a login | `wrong_passwords_from_same_address_delay_login`. A bound on the delay is a lower bound on the rate of guesses. A burst allowance of the cache only moves the number of connections at which the delay begins |
| A twice-resumed snapshot repeats TLS key streams | `memory_snapshot_repeats_nonces`. The kernel's notice of a new VM generation arrives asynchronously, after the first records may have left, and `KeyUpdate` is deterministic |
| A wider `validate_command` stops old replicas | `widened_validation_stops_old_replicas`. A fingerprint of its verdicts on sample commands would catch only the rules that the samples hit |
| `compatible_programs` or `declare-archive` states something false | The equality of two programs is undecidable, and the history has no effects to compare. Where a hash exists, it wins |
| A wrong request ID key of 0.1.0 becomes permanent | `wrong_key_is_recorded_without_settings`. Such a directory has no trace of its key, and no reply changes |

## Features, which this round does not build

| Missing | Why it is no bug |
|---|---|
| Encryption of data directories, archives and backups | The manual promises none, and says to encrypt the volumes. It needs new formats and key management |
| Revocation lists, and roles from certificates | The manual says that they are not read. Removing a user, or replacing the authority, revokes a client |
| Authentication on the metrics port | It serves no secret, request ID or payload |
