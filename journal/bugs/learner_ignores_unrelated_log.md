# A learner with an unrelated log waited forever

- **Found by:** The simulator.
- **Symptom:** After an `accept-loss` from empty voters, it stayed `learning`, and its reason spoke of a lag.
- **Cause:** It dropped every reply of a log that does not replace its own.
- **Fix:** It stops as `diverged`, with its data, once a majority of its sources serves one such log under a working
  leader. A log that its own has replaced does not count.
- **Cost:** None.
- **Test:** `LearnerStopsAndKeepsALogThatTheVotersDoNotContinue`. It fails without the fix.
