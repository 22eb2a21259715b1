# The view counter overflowed into the generation

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After 2^26 views of one generation, or at least 9 million view changes, a view names a generation that has no list of
  members. A restarted voter is then suspended.
- **Failed attempt:** The leader proposed a seal with the same members at 2^25. Without fresh tokens, which only the command line
  collects, each voter that held the seal entered unconfirmed, and the cluster stopped.
- **Fix:** The same seal, with every voter marked absent. The leader then names each disk by its incarnation, and an intact one takes the
  tokens over, as after any change that it has missed.
- **Cost:** A voter that has rebooted with a shutdown record enters that generation unconfirmed.
- **Limit:** It needs cluster version 3, since a voter of release 0.4.0 takes no tokens over.
- **Tests:** `LeaderRestartsAHighViewCounter`. `KnownIssueViewCounterOverflowsIntoTheGeneration` shows the overflow under an earlier version.
