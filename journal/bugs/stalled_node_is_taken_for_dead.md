# Commands took a node that stalled for 1.2 s for a dead one

- **Found by:** A developer model, which ran the process tests while it froze random nodes for up to 2 s.
- **Symptom:** `format` did not see that the cluster had been founded. `key activate`, `transfer-leader` and the
  `kill-followers` fault of `bench` failed, and `transfer-leader` also during an election.
- **Cause:** Every command asked for the nodes' status with the timeout of `cidrel status`, which must answer in 2 s.
- **Fix:** One rule: a command that acts on one survey waits 5 s. That includes `accept-loss`, `backup` and `reload`.
  `transfer-leader` waits for the end of an election, and `bench` asks again for a follower's process ID.
- **Cost:** With a silent node, each survey of those commands takes 5 s.
- **Test:** Both tests of `test_stalled_nodes.py` fail without the longer timeout. The waits of `transfer-leader` and
  `bench` have no test of their own.
- **Tried without success:** Nothing.
