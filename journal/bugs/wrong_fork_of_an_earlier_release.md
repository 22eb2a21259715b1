# A wrong fork of 0.2.0 was followed

Found by a tester model, as the rest of `second_accept_loss_inherits_wrong_archive` and its siblings. After the upgrade,
`LOG.READ` still served another log's entries through a fork that 0.2.0 had guessed.

**Cause.** Such a fork counted as proof. Its objects have no hashes, and the replicas have trimmed those entries.

**Fix.** One rule: a replica serves a position behind such a fork only after an audit. The audit subtracts the later
entries from the next stored request hash, and compares the rest with the sum of the inherited entries. If one is
unavailable, it compares the newest entry of each listed range with its deduplication record. After a difference it tries
every archived log as the parent. The result is an object in `forks/`, so other replicas, later logs and the tools use it.
A lookup also prefers proven forks to guessed ones.

**Cost.** Only for a log with a fork of 0.2.0 that inherits entries, which includes an upgrade from 0.1.0 to 0.2.0. Each
replica downloads the entries of those releases once, without saving its progress, and the inherited ones time out
meanwhile. I did not measure a large archive. If no log matches, the correct entries before the divergence are hidden too.

**Without proof.** With an unavailable entry and expired request IDs, a wrong fork and a sound one leave the same files,
apart from the entries in question. So no rule serves exactly the sound ones. If the forks of 0.2.0 name several logs, which
takes a restore, an `accept-loss` or a stale replica, the entries now give `ERR`. That also hides those of a sound
`accept-loss`, until they expire. A single fork to log 0 is a plain upgrade, whose entries must stay readable.
`WrongForkIsNotFollowedOnceObjectsAndRequestIdsHaveExpired`, an expected failure before, and
`OnlyForkIsFollowedWithoutProof` show both.

**The tools.** They have no state to compare with, and at first followed such a fork although the replicas refused it.
A replica now records its refusal as an `.unproven` object, and `restore` and `verify` refuse the same entries until an
audit result covers them. `ToolsDoNotFollowAForkThatNoAuditCanProve` and `ToolsFollowAnUnprovenForkOnceAnAuditHasProof`
fail without that. Refusing every unaudited fork was rejected: the archive of a lost 0.2.0 cluster could not be restored.

**Closed.** Both guesses above are gone, with the `.unproven` objects. Replicas and tools now refuse every entry that has
neither proof nor [a declaration](../archive-declarations.md).

**Tests.** `ForkAuditTest`, and `test_entries_of_an_earlier_restore_are_not_served` with files that 0.2.0 wrote.
`WrongForkOfAnEarlierReleaseIsNotFollowed` and five others failed with a build that audits nothing.
