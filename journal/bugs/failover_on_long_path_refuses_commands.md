# A failover on a long path got commands refused

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** When every link gained 100 ms of delay and 50 ms of jitter, a view change began, and 1,203 of 10,891
  commands failed.
- **Cause:** A proxy without a quorum refused after 1 s, and a view change on such a path takes longer.
- **Fix:** It also waits for 16 round trips to the leader.
- **Cost:** On such a path, a real outage is reported later, at most after the request timeout.
- **Test:** `FailoverOnALongPathRefusesNoCommand`.
