# verify missed the lost oldest object of a restored cluster

Found by a tester model. It reported an intact archive from a later position.

Cause: nothing in the archive recorded where the restored entries begin.

Fix: the fork names its first inherited position, and `verify` requires it.

Test: `test_verify_misses_no_oldest_object_of_a_restored_cluster`.
