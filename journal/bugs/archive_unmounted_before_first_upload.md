# An archive that was unmounted before its first upload

Found by a tester model. The replica archived to its own disk, and trimmed 2,606 entries.

Cause: the marker of a used archive was written only after the first object had been read back.

Fix: a log writes its fork as soon as it has an ID, and any written or listed object sets the marker.

Test: `DirectoryThatIsUnmountedBeforeTheFirstUploadIsAnOutage`.

It was seen to fail with a build in which only a segment's upload sets the marker.
