# Two forks of one log hid archived entries

Found by a tester model. Two replicas forked at positions 1 and 2304, and the entries between were unreadable.

Cause: the highest fork won, and sent all earlier positions to the parent.

Fix: a lookup searches the log's own directory first, and forks only add to it. An archive in which 0.2.0 had hidden the
entries was whole again after the upgrade.

Test: `LaterForkHidesNoObjectOfTheLog`.

It was seen to fail with a build in which a log's directory begins at its highest fork.
