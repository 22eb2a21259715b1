# Replaced voters served for 5 s after each restart

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After a takeover, old voters without a present address of any member acknowledged writes for about 5 s after each start.
- **Cause:** An announced successor stopped them only after 3 s of silence, since that stop was final and had to rule out a clone. It was not
  stored.
- **Fix:** The stop has become a suspension, which ends by itself when the silent members answer or a discovery finds the successor. So it can
  begin at the second discovery after the announcement. The file `membership.successor` holds it across restarts. An unfinished takeover
  announces no later epoch, and suspends nobody.
- **Cost:** If the announcement came from a clone and two members are lost for good, the operator deletes that file. A restart was enough before.
- **Rejected:** Suspending at the first discovery. That one may predate the announcement, or ask only the silent members.
- **Limit:** Until the first announcement has arrived, the old voters hold exactly what they would during an outage of their standby, and serve.
- **Tests:** `test_old_voters_stay_stopped_after_a_restart` failed without the fix. `MovedSuccessorScenario`, `AnnouncedSuccessorTest`, the
  simulator's `lose_region`, and `BUG_SUSPENSION_NOT_STORED` in the model.
