# `accept-loss` can report success while its source exits

- **Found by:** A tester model. The trigger is new with the fix for [regained IDs](rebuild_regains_given_up_ids.md).
- **Symptom:** After a first ID loss, a single replica starts with damaged state files and runs, and a complete history. At
  `accept-loss`, it exits with `start the replica again, to load its rebuilt checkpoint`. The command can exit with 0 and no hint;
  in other runs it exits with 1. The tester saw a restart recover the replica.
- **Cause:** The first rebuild adopts a manifest with the damaged runs. The lifecycle is thus `kServing` at the second rebuild,
  which must then exit. `give_up_request_ids` takes a status from between that rebuild and the exit for a usable source.
- **Fix:** [Only a restore discards IDs](../request-id-loss.md), so `accept-loss` refuses and the replica keeps running.
- **Test:** `test_source_keeps_running_after_a_second_accept_loss`.
