# Segments of another log were served

Found by a tester model. Segments that were copied from another log of the same cluster ID, onto replicas or into a
backup, were served by `LOG.READ`, passed `verify`, and made a retry execute again.

**Cause.** A segment named only its cluster. The [branches](../log-identity.md#branches) that followed made the script
hold, but cannot tell two successors of one log apart among the entries that they inherit.

**Fix.** One rule: a segment must end with the request hash that the next one starts with, and the chain must pass
through the checkpoint's hash. The hash is a sum over all writes, so it covers the whole prefix. Segments store it at
each block boundary. The executor supplies it for new writes. For a copy, the source computes it from the nearest
boundary, so repairs, transfers, backups and archived objects get it without knowing the log. A backup records the hash
at its end, and ends a segment at its checkpoint, so `verify` needs no key. Before a gap the chain has no anchor. There
the branches decide, and a segment that ends in an inherited range is not served until the gap is filled.

**Cost.** 24 bytes for each block. The archiver and the source of a repair or a backup hash each entry that they do not
copy as a whole block; I did not measure that. A read after a start first checks the trailers of all newer segments. If
no replica has the entries that follow an inherited range, its last segments stay on disk but cannot be read.

**Not covered.** Entries that 0.1.0 or 0.2.0 stored have no hashes, and neither have their copies. `identity.segments`
[refuses](copied_entries_of_an_earlier_release.md) such files that arrive after the upgrade. Files that were mixed
before it are [compared with the checkpoint](../archive-declarations.md) when that list is created.

**Tests.** `RequestHashChainTest`, `test_foreign_history.py`.
