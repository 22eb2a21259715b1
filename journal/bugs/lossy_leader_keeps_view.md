# A leader with lossy links kept its view

- **Found by:** A tester model.
- **Symptom:** With 80% loss towards the leader, most pipelined writes failed, although all other links were lossless.
- **Cause:** Any one message showed that a peer was alive, and loss does not change a round trip.
- **Fix:** Heartbeats are numbered, and report the senders from which less than 35% are lost. A replica that lacks such
  links to a majority for a second, while another has them, resigns and ranks last in elections. Lower loss only slows
  commits.
- **Test:** `PartialFailureScenario.LeaderWithLossyLinksIsReplacedOnce`.
