# `expire-holds` released a hold whose tick was in days (partly open)

- **Found by:** A second reader (a model), on real processes.
- **Symptom:** A hold with `EXPIRESAT 20835`, a week ahead in days, was released at once.
- **Cause:** The tool took every tick for Unix seconds, and that one is in 1970.
- **Fix:** It releases no hold with a tick from 1,000 to 999,999,999. That covers weeks, days, hours and minutes since 1970, and
  dates such as `20270117`. Each round finds those holds by two more `LEDGER.DUEHOLDS`, which are empty in normal use. Finer units than
  seconds were never due.
- **Rejected:** Exiting at such a hold, since one client's mistake would then end every expiry. A `LEDGER.GETHOLD` does not show the tick.
- **Cost:** Such holds are listed first, so 1,000 of them hide all others, with a warning, until they are corrected or released.
- **Still open:** Ticks below 1,000. A client with Unix seconds sends `EXPIRESAT 1` to make a hold due at once, which release 0.4.0
  allows and most tests do. A client that counts business days sends the same bytes for a hold that must stay.
- **Tests:** `test_ticks_in_another_unit_stay_open_and_delay_no_other_hold` and `test_hold_is_released_once_its_tick_is_corrected`, which
  fail without the fix. `test_small_tick_in_another_unit_stays_open` is the expected failure.
