# `restore` replays a write-ahead log with request IDs that were given up

- **Found by:** A tester model.
- **Symptom:** `accept-loss` gives up IDs, ten retries take effect again, and a debit of those funds is acknowledged. The replica
  is killed, and a state file is damaged. `restore --from DIRECTORY --archive-of` then fails with `gets other replies`. Without
  the directory's `execution-hashes-*`, it exits with 0, omits the ten credits, and changes the debit to `insufficient_funds`.
- **Cause:** `recover_logged_writes` uses the request IDs from the replay of the history. Only a replica's
  [own rebuild](rebuild_regains_given_up_ids.md) keeps the manifest's runs if `id_loss_count` is above 0.
- **Fix:** `rebuild_checkpoint` keeps those runs for both callers.
- **Test:** `test_restore_keeps_acknowledged_retries_of_given_up_ids`, with and without hashes.
