# The only replica that reached a majority never led if it had missed an `accept-loss`

- **Found by:** An independent tester (a model).
- **Symptom:** Nothing committed beside a connected majority.
- **Cause:** A candidate needed a last normal view in the current epoch, which only a leader could give it.
- **Fix:** The requirement is on the chosen log instead, which is all that the view change's argument needs. The candidate copies that log
  like a follower, and discards its state if the accepted loss has abandoned part of it.
- **Test:** `EarlierEpochScenario`.
