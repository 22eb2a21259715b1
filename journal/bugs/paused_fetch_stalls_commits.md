# A follower that paused during a payload fetch stalled for twice the pause

- **Found by:** A tester model.
- **Symptom:** After a pause of 7 s on a lossy link, a majority that needed the follower committed nothing for 14 s.
- **Cause:** A request that a later answer had overtaken waited twice the newest answer's latency. Answers that had
  waited in the socket included the pause, and nothing bounded that timer.
- **Fix:** It is at most 200 ms. The other timers that follow a measured delay already have a bound: round trips are cut
  at 1 s, and the overdue delay of a page read ends with its call's timeout.
- **Cost:** A holder that reorders answers by more than 200 ms gets duplicate requests.
- **Test:** `CongestionScenario.FollowerThatPausesDuringAFetchRepeatsLostRequestsPromptly`, whose seed 1 fails without
  the fix. The script's first commit now comes 0.2 s after the pause.
- **Tried without success:** Nothing.
