# An empty archive directory gave TRIMMED

Found by a tester model. With an empty `archive_dir/CLUSTER_ID`, archived entries counted as expired.

Cause: any position before the oldest object counted as trimmed.

Fix: each replica records the last position that it deleted without an archive, and a later one that is absent gives
`ERR`. That was in place before the other archive fixes, and the script held. Bounds of an earlier release get that
position from the archive, but only from one that has the replica's entries. Cost: a lifecycle rule needs
`log.archive_expires`.

Tests: `UnmountedArchiveDirectoryStopsUploadsAndTrimming`, `test_lost_objects_are_named_and_justify_no_trim`.

The second was seen to fail on 0.2.0, and so was the [lifecycle test](../archive-lifecycle-test.md).
