# `expire` released a newer hold at the end of the ID's window

- **Found by:** A tester model, on [an earlier fix](expire_releases_fresh_hold.md).
- **Symptom:** The ID of a closed hold expired and was reused between `REQUEST.GET` and `LEDGER.RELEASE`, which then closed
  another customer's hold.
- **Cause:** `REQUEST.GET` also succeeds for a closed hold whose ID is about to expire.
- **Fix:** `expire` first requires the hold to be open, so its ID has a whole window left.
- **Cost:** One or two more reads for each hold.
- **Test:** `test_expiry_sends_no_release_for_a_closed_hold`, which fails with the earlier code. The tester's script now
  stops at its setup, since it waits for that release. `test_statement_and_expiry` expects one write fewer.
