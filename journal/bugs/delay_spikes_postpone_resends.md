# Rare delay spikes postponed every resend

- **Found by:** An independent tester (a model), on [the fix for jitter](jitter_collapses_window.md).
- **Symptom:** With 2% of the datagrams 300 ms late, 7 to 38% of 930 writes a second got `OVERLOADED`, if some were
  large.
- **Cause:** The spikes raised the reordering window to 250 ms, so a batch with one late fragment waited for that long
  instead of being resent at once.
- **Fix:** The window is at most three times the 90th percentile of the round trip, which jitter raises and rare spikes
  do not.
- **Test:** `RareDelaySpikesDoNotPostponeResends`.
