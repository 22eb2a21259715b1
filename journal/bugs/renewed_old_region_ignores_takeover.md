# An old region that was rebuilt from snapshots ignored the takeover

- **Found by:** an independent tester (a model), who attacked the lineage rules on real processes.
- **Symptom:** The copies renewed the replaced log before the regions reconnected. Both logs served for good, and funds
  were spent twice.
- **Cause:** The successor named only the ID from before the renewal, and sibling logs ignored each other.
- **Fix:** A renewal stops, with its data, beside a serving successor of its predecessor. A successor that returns from
  an outage stops beside a serving renewal. The renewal waits 1.5 s, so that they do not both stop.
- **Cost:** The stopped replicas need an operator.
- **Test:** `LineageScenario.RenewalOfAReplacedLogStopsBesideTheServingSuccessor`,
  `LostSuccessorThatReturnsStopsBesideTheServingRenewal`.
- **Wrong guesses:** I had chosen that siblings ignore each other, to keep the renewal's writes. Stopping keeps them
  too.
