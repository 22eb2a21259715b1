# `follow` skipped an extension's command whose status was not `ok`

- **Found by:** A tester model, on 851bc79.
- **Symptom:** After a payout with the status `partial`, the projection showed 100 for an account that had 0.
- **Cause:** It took every other status for a decline, before it looked at the command.
- **Fix:** It stops at every command that is not built in.
- **Cost:** It also stops at an extension's decline.
- **Test:** `test_statements.py::test_projection_stops_at_an_extension_command_with_any_status`. It fails with the earlier
  code.
- **Tried without success:** Nothing.
