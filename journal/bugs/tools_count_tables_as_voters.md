# `reload` and `doctor` took the file's tables for the voters

- **Found by:** An independent tester (a model).
- **Symptom:** Learners counted in their majorities. `reload` took a member without a table for a proxy, and succeeded
  while a node kept the old address of one. `cluster add-replica` reused a name after a removal.
- **Cause:** They used `Config::replicas`.
- **Fix:** Both ask the members for the voters. A node reports the addresses that it uses, also those from the log.
  `add-replica` takes the first unused name.
- **Cost:** One more round of calls.
- **Test:** `tests/cluster/test_member_tools.py`. Each of these tests fails with release 0.4.0.
