# `bench` silently omitted a scheduled fault

- **Found by:** CI, on a contended host. `test_zone_return_profile_needs_the_restarted_follower` failed under ASan and TSan.
- **Symptom:** The run succeeded, but its last fault was the one at 0.8 s, not the kill of the leader at 3.3 s.
- **Cause:** The end of the load stopped the fault thread, also for events that were already due. The restart before the kill
  presumably took longer than the remaining 1.5 s; the run's logs were not kept.
- **Fix:** An event that is due is always injected. `fault_seconds` shows how late it was.
- **Test:** `test_fault_that_a_slow_action_delays_is_still_injected` fails without it. The test that failed is unchanged.
