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

**Open.** With an unavailable entry and expired request IDs there is nothing to compare, and the entries are served.
Refusing them would hide the old entries of every sound archive with a lifecycle rule and a deduplication window.
`KnownIssueWrongForkIsFollowedOnceObjectsAndRequestIdsHaveExpired` shows it. A restore from an archive that no replica has
audited has no hash to compare with either.

**Tests.** `ForkAuditTest`, and `test_entries_of_an_earlier_restore_are_not_served` with files that 0.2.0 wrote.
`WrongForkOfAnEarlierReleaseIsNotFollowed` and five others failed with a build that audits nothing.
