# A proxy changed its relay before the leader could answer

- **Found by:** A tester model.
- **Symptom:** A proxy that was cut off from the leader, with one working relay 6 to 12 ms from it, got almost only
  `TIMEOUT`.
- **Cause:** Each relay had one probe interval of 10 ms. The leader's reply was credited to whichever relay was current,
  and the resend went there.
- **Fix:** The proxy adopts the relay that delivered the leader's reply, and keeps it until a probe has been unanswered
  for twice the round trip through it. A failed relay on a long path is therefore replaced later.
- **Test:** `PartialFailureScenario.ProxyKeepsARelayThatIsFarFromTheLeader`.
