# `SIGHUP` stopped a replica that waited for `member add`

- **Found by:** An independent tester (a model).
- **Symptom:** It exited with `was stopped before it became a member`, and `cidrel reload` failed while it waited.
- **Cause:** The wait ended at any signal.
- **Fix:** It ignores `SIGHUP`, and rereads its file and its keys at each attempt. `reload` reports that.
- **Cost:** None.
- **Test:** `test_waiting_replica_survives_a_reload`. It fails with release 0.4.0.
