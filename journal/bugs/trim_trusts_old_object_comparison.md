# A trim trusted an old comparison

Found by a tester model, in the new check before a trim. A bit was flipped in an object that was trimmed only in part,
and the replicas later deleted the rest without a download.

Cause: the last compared object was remembered for any length of time.

Fix: it is remembered only from one trim to the next without a pause. Cost: an object that spans several segments can be
downloaded once for each.

Test: `PartlyTrimmedObjectIsComparedAgainAtALaterTrim`.
