# Data of release 0.2.0 did not open

Found by a tester model. After an upgrade from 0.2.0, every replica took its intact files for damage. Backups and
archives were refused too.

**Cause.** The manifest, the segments' metadata, the lineage and the page records changed their layouts without a
version for 0.2.0's. Its archived objects name no directory. Also, its batches began branches, although each replica
replays from another checkpoint, so the replicas would have refused each other's entries.

**Fix.** Manifests have version 3 and both kinds of segment version 2, and each reader knows every released layout.
Batches have version 4, and older ones begin no branch. `identity.segments` lists the segments of both releases.

**Tests.** `test_release_0_2_0_data.py`, on files that 0.2.0 wrote.
`SegmentedLogTest.ReadsLineageAndUncompressedPageOfEarlierRelease` fails without the reader of either earlier layout.
