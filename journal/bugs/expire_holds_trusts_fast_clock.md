# `expire-holds` released holds that were a week from due

- **Found by:** An independent tester (a model).
- **Symptom:** With its host's clock 8 days ahead, it released the hold and exited with 0.
- **Cause:** It compared its clock only with itself.
- **Fix:** `INFO` has `server_time_usec`. At each survey of the proxies, the tool exits with status 3 if [most of them](expire_holds_clock_vote.md)
  differ by over 60 s, and otherwise uses the earliest of the agreeing clocks. A jump has status 3 too.
- **Cost:** Proxies of 0.4.0 report no time, and count as agreeing.
- **Test:** `test_clock_that_the_proxies_contradict_releases_nothing`, `test_slightly_fast_clock_yields_to_the_proxies`.
