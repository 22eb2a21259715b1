# A rolling move of the archive left a gap

Found by a tester model. After the move, 60 of 90 sampled positions were unreadable.

Cause: a replica counted whatever its peers had trimmed as archived, although they used another archive. The check at a
move tested only the last position of any log.

Fix: a replica gives up a missing range only as far as its own lookup finds it. It fetches the rest through its peers,
and uploads it. At a move it lists its own log for gaps. Cost: that start lists the whole archive, 100 objects a
request.

Tests: `MovedReplicaCopiesWhatItsPeersTrimmedToTheOldArchive`, `MoveToACopyWithAGapIsRefused`.

Both were seen to fail with a build that trusts the peers' trims, and checks only the last position at a move.
