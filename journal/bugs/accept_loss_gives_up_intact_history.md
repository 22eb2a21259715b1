# `accept-loss` gave up an intact history

Found by a tester model. The last disk had lost both manifests. The plan kept position 0, and did not mention the 2,000
writes in its history.

**Cause.** Without a manifest the replica sets all segments aside as orphans, and no status reported them.

**Fix.** The status has `orphaned_position`. `accept-loss` refuses while a replica without checkpoint and log has
orphans beyond the kept position, and names them in the plan otherwise. `restore` reads a directory that has only
orphans, so nothing has to be renamed. The replica does not rebuild its state from them in place.

**Test.** `test_accept_loss_refuses_to_give_up_a_history_without_manifests`.
