# A proxy that committed through a relay reported no quorum

- **Found by:** A tester model, on 6dfbf6b.
- **Symptom:** Two zones were cut from each other, and the leader changed within one. The other zone's proxy committed
  writes, but was not ready, and answered a blocked `LOG.READ` with `TIMEOUT` instead of an empty array.
- **Cause:** `Submitter::has_quorum` counted the normal replicas that answered the proxy. Those of its zone could not
  finish the view change, and the leader's majority was mostly out of its reach.
- **Fix:** The leader reports in `SubmitPolicy::has_majority` whether a majority votes in its view, and the proxy accepts
  that too. `TRIMMED` still needs the denials of a majority, which `has_quorum` no longer implies.
- **Cost:** One byte in the leader's replies and in heartbeats, in message version 7.
- **Tests:** `PartialCutScenario.RelayingProxyHasAQuorumWhileItsLeaderHasAMajority` and
  `LogReadTest.IsNotTrimmedByTheLeaderAlone`.
- **Rejected on paper:** A recent commit as the evidence, because an idle proxy has none.
