# Two replicas that disagree answer nothing while the third is down

- **Found by:** A model, as the price of [the comparison of positions](../divergence-detection.md).
- **Why it stays:** The leader reports position 300 at an index, and its follower 301. If the third replica returns with 300, the
  leader was right. If it returns with 301, each of the leader's replies was wrong. Until then both cases have the same files and
  messages, and one of them forbids a reply.
- **Test:** `KnownIssueTwoReplicasThatDisagreeAnswerNothingWithoutTheThird` continues one state in both ways.
