# A leader with a stalled execution thread kept its view

- **Found by:** A tester model.
- **Symptom:** While the leader's execution thread was stopped, every command got `TIMEOUT`, and the view did not
  change.
- **Cause:** A stall counted only while that thread itself reported that it was blocked.
- **Fix:** The ordering thread measures the time for which awaited entries are pending and the execution thread reports
  no progress. A pause of the whole process is subtracted. Such a follower is not elected either, and such a leader is
  not `ready` after a second. Adopting a checkpoint still needs the thread's own report. The script's outage is 0.5 s.
- **Tests:** The three `PartialFailureScenario.*StalledExecutionThread*`.
