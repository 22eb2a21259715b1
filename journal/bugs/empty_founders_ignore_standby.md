# Emptied founders never learned of their standby

- **Found by:** An independent tester (a model).
- **Symptom:** All founders lost their disks, and their file lacked the learners. `accept-loss` resumed with an empty
  log, although the learners ran.
- **Cause:** A member announced itself to silent members only after a message that agreed, and the learners got none.
- **Fix:** `AgreementGate::poll` does so from a timer. `MembershipPusher` reaches a replica that has guessed a wrong
  slot.
- **Cost:** One datagram for each silent member in 0.5 s.
- **Test:** `test_emptied_founders_learn_of_their_standby`. It fails with release 0.4.0.

## Founders that start together

- **Found by:** That test, once its nodes' threads were delayed at random. It then also failed without delays, if the founders started
  4 s after their loss.
- **Cause:** A node took an offer only until a member had agreed with it. Emptied founders agree with each other on generation 0, so
  the learner's offer had to arrive before the second one started.
- **Fix:** A replica in generation 0 that reports no log takes offers too. The rules for adopting one are unchanged.
- **Test:** The same test now pauses the learner while the founders start. It fails without the fix.
- **Wrong guess:** That the founders answer the learner's announcements, so that it sends them no offer.

## A learner of an earlier log (open)

- **Found by:** An independent tester (a model), in the fix above.
- **Symptom:** A cluster was formatted again at the same addresses, and the earlier log's learner still ran. Two founders then lost their disks. Both took
  the learner's generation, and `accept-loss` failed although the third had the log.
- **Cause:** The fix doubted every agreement, also one with a member that has a log.
- **Tried, and undone:** Taking an offer after an agreement only while no peer's heartbeat has had the ID of a log. That passed the test, but a second tester lost writes with it:
  a founder that had missed the learner's `member add` has a log too, so no founder took the offer, and `accept-loss` gave up the learner's 100 writes without naming it.
  An offer has no lineage, so the receiver cannot tell the two learners apart.
- **Why the first fix stays:** Without it, that loss occurs too. This bug is an outage, unless the operator names the earlier learner in `--voters`, which resumed its log in one run.
- **Test:** `test_empty_disks_beside_an_intact_founder_ignore_an_earlier_learner` is expected to fail.
- **Wrong guess:** That the peer table has a peer's log ID. It stores another log's heartbeat without its lineage.
