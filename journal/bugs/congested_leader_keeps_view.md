# A link with moderate delay and moderate loss is not avoided (open)

- **Found by:** A tester model.
- **Symptom:** With 200 ms of delay and 25% loss towards the leader, it keeps its view, and pipelined and large writes time
  out. So do those of [a proxy](congested_leader_link_is_not_relayed.md) behind such a link.
- **Cause:** The round trip (250 ms) and the loss (35%) have separate limits, but their costs multiply.
- **Why it is open:** No fix was tried. An overloaded leader also has long round trips and loses datagrams, so lower limits
  need measurements under overload, for which there was no time.
- **Test:** `PoorLinkScenario.KnownIssueLinkBelowBothLimitsIsNotAvoided` expects the failure, for a proxy's link and for
  all links. It shows that commits keep using the link, not the timeouts.
