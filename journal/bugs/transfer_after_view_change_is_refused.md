# `transfer-leader` failed right after the view change that it had waited for

- **Found by:** A model, with the first test of the command's wait and retry.
- **Symptom:** With 1 s of delay between replicas, it printed the new leader, and then `replica 2 is not a follower that
  is ready to lead`.
- **Cause:** It sent its request as soon as a replica led, and that one learns of its followers a round trip later.
- **Fix:** After a view change, the command repeats a refused request for up to 10 s.
- **Cost:** A later attempt with a successor that cannot lead fails 10 s later.
  The first attempt [now waits too](transfer_refused_under_load.md).
- **Test:** `test_transfer_waits_for_a_view_change_and_repeats_one_that_is_superseded`.
