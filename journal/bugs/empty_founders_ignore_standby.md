# Emptied founders never learned of their standby

- **Found by:** An independent tester (a model).
- **Symptom:** All founders lost their disks, and their file lacked the learners. `accept-loss` resumed with an empty
  log, although the learners ran.
- **Cause:** A member announced itself to silent members only after a message that agreed, and the learners got none.
- **Fix:** `AgreementGate::poll` does so from a timer. `MembershipPusher` reaches a replica that has guessed a wrong
  slot.
- **Cost:** One datagram for each silent member in 0.5 s.
- **Test:** `test_emptied_founders_learn_of_their_standby`. It fails with release 0.4.0.
