# A copied segment with entries of an earlier release was served

Found while fixing `foreign_segments_are_served`. A segment from another restore of the same cluster ID passed `verify`
once it was copied into a data directory.

**Cause.** `identity.segments` covered only files of version 1. A copy that this release makes of their entries has
version 2, but neither a branch nor a hash.

**Fix.** One rule: a segment that ends before the first branch is served only if `identity.segments` lists it. The
replica adds each such segment that it writes, by a replay, repair, transfer or conversion.

**Cost.** One more durable write for each such segment. One that an operator has copied from a peer is refused too, and
fetched instead.

**Not covered.** Files that were mixed before the upgrade, or while the list was deleted.

**Tests.** `test_copied_entries_of_an_earlier_release_are_tied_to_their_log` fails with the earlier code.
`test_replica_serves_its_own_copies_of_an_earlier_releases_entries` guards the replica's own copies.

**Rejected.** Computing hashes for every copy needs an anchor, which a history with a gap lacks, and the backup's copy
would have to wait for a pass over the whole history.
