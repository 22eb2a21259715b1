# `accept-loss --voters` skipped the wait for a shutdown peer

- **Found by:** an independent tester (a model).
- **Symptom:** One of the new voters was later rolled back to its clean stop. Its old peer's token confirmed it, and the replaced log served.
- **Cause:** The plan predicted that entering the generation ends the wait, which it did, without replacing the token.
- **Fix:** The plan refuses such a voter, as it does without `--voters`.
- **Test:** `test_takeover_refuses_a_voter_that_awaits_its_shutdown_peer`.
