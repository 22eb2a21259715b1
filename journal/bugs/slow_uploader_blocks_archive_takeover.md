# A slow uploader prevented a takeover

Found by a tester model. 70 s after the last write, 33,342 of 60,000 were archived.

Cause: any new object reset the other replicas' wait.

Fix: a second count of waiting rounds is reset only when the archive reaches the position that was due at its start. The
script now finished 20 s after the last write. I rejected the entry's age as the measure, since after an outage all
replicas would upload the same backlog.

Test: `AnotherReplicaTakesOverFromASlowUploader`.

It was seen to fail with a build without the second count.
