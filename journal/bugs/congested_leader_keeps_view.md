# A link with moderate delay and moderate loss is not avoided

- **Found by:** A tester model.
- **Symptom:** With 200 ms of delay and 25% loss towards the leader, it keeps its view, and pipelined and large writes time
  out. So do those of [a proxy](congested_leader_link_is_not_relayed.md) behind such a link.
- **Cause:** The round trip (then 250 ms) and the loss (35%) have separate limits, but their costs multiply.
- **Partial fix:** The limit on the round trip is 100 ms, and the symptom's link then caused no error in
  29,000 writes. Six runs
  [at full load](overload_outlasts_its_cause.md#at-full-load) had no view change beyond those of their faults and of
  handovers from a slow leader.
- **Cost:** A leader that is over 100 ms from a majority resigns even without loss, if a follower is much nearer.
- **What remained:** Shorter links still failed. With pipelines of 200 KB, 25% loss gave errors for 45 to 48% of the writes at
  200 ms, 9 to 20% at 95 ms, 4 to 7% at 45 ms, and none at 20 ms. An overloaded leader also has such round trips and loses
  datagrams, and a relay doubles its input. A limit on the product must therefore tell its socket's drops from the
  link's, which was not tried.
- **Fix:** One relative comparison replaces both limits; see [peer health](../peer-health.md).
- **Tests:** `DegradedLinkScenario.LinkWithModerateDelayAndLossIsAvoided` and `LinkWithShortDelayAndLittleLossIsAvoided`.
