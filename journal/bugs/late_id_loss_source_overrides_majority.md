# A late source of `accept-loss` overrode a correct majority

Found by a tester model. [The related entry](interrupted_accept_loss_splits_request_ids.md) has the cause, the fix and the test. The script now stops at its setup, because the majority no longer serves with the IDs.
