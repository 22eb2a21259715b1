# Two accepted losses of one log both served

- **Found by:** an independent tester (a model).
- **Symptom:** The standby took over and went down, and the first region accepted a loss too. After the standby's return, both spent the same funds.
- **Cause:** Only a renewal stopped beside a sibling log.
- **Fix:** [One of the two stops](../outdated-members.md#two-accepted-losses-of-one-log), and keeps its data.
- **Tests:** `TwoLossesScenario`.
