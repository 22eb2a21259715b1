# `transfer-leader` failed under a saturating load

- **Found by:** A model, when `test_execution_under_load_survives_view_changes_and_a_restart` failed. That test then
  retried the command.
- **Cause:** The command gave up if no follower could lead, or no replica led, at the moment of its first request.
- **Fix:** It repeats the survey and the request for up to 10 s.
- **Cost:** A successor that cannot lead at all is refused 10 s later.
- **Tests:** `test_transfer_waits_for_a_successor_that_is_not_ready_yet`. The test under load no longer retries.
