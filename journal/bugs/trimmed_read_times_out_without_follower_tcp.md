# One follower without TCP turned every `TRIMMED` into `TIMEOUT`

- **Found by:** A tester model, on 6dfbf6b.
- **Symptom:** A firewall rejected TCP to one follower of five. `LOG.READ` of a position that all had trimmed got `TIMEOUT`
  at every retry.
- **Cause:** `TRIMMED` needed a denial, by TCP, from every replica that answered probes.
- **Fix:** Each reply to a proxy names the replica's oldest stored position. A replica whose call has failed or is overdue
  need not deny an earlier position, provided that a majority does. The error's oldest position includes its report.
- **Cost:** One position in each reply, in message version 7. An entry that only such a replica stores still gives
  `TIMEOUT`.
- **Test:** `LogReadTest.IsTrimmedOnlyIfAFollowerWithoutTcpHasTrimmedThePosition`.
- **Rejected on paper:** Omitting every replica whose calls fail repeatedly. Replicas trim independently, and on a slow
  link the only call that times out is the one to the replica that has the page. That would give a false `TRIMMED`.
