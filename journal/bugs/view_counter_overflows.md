# The view counter overflows into the generation (open)

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After 2^26 views of one generation, or at least 9 million view changes, a view names a generation that has no list of
  members. A restarted voter is then suspended. Any change of the members restarts the counter.
- **Failed attempt:** The leader proposed a seal with the same members at 2^25. Without fresh tokens, which only the command line
  collects, each voter that held the seal entered unconfirmed, and the cluster stopped.
- **Test:** `KnownIssueViewCounterOverflowsIntoTheGeneration`.
