# Archive reads downloaded too much, and timed out

Found by CI: `test_three_readers_download_at_most_twice_what_they_read` exceeded its bound, and once got `TIMEOUT ...
replica 2 waits for the archive`.

Causes: the proxy prefetched six pages for a reader that had read two. It moved a read to another replica when the
nearest one changed, and after every 1.6 s. With three replicas it asked the first again only after 4.8 s, so a download
of 1.7 s could end in a timeout. I have no trace of the CI run, so that this caused its timeout is an inference.

Fix: a read stays with the replica that downloads it. After half of the timeout a second replica downloads too, and both
are polled. Prefetching from the archive is limited to half of what was read in sequence. In 8 runs each, the ratio was
at most 1.34 without a stall of the store, 1.32 with one of 1.8 s, and 1.69 with one of 3.5 s.

Tests: `SlowDownloadStaysWithOneReplicaAndIsNotForgotten`, `PrefetchFromTheArchiveIsAtMostHalfOfWhatWasRead`.
