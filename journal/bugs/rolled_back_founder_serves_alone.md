# A rolled-back founder served alone

- **Found by:** An independent tester (a model).
- **Symptom:** A cluster grew from one voter to three. The founder's disk returned to its earlier state across a reboot,
  and spent the same funds again.
- **Cause:** A sole voter had no unconfirmed state, although its file listed replicas that its Membership lacked.
- **Fix:** `GenerationManager` suspends a sole voter whose disk has rebooted or is a copy while the file has such
  tables, until a later generation or `confirm-disk` arrives. Nothing is stored: a replica that takes no part leaves the
  evidence of the reboot for its next start. A sole voter with further tables or learners also asks them once before it
  serves.
- **Follow-up:** `accept-loss` stored its plan but left the replica suspended, and `confirm-disk` resumed a copy while it
  reported a refusal. `test_waiting_sole_voter_accepts_a_loss` covers both.
- **Cost:** A sole voter whose file has a table of a non-member needs an operator after a reboot. An unreachable learner
  delays its start by 0.5 s.
- **Test:** `test_rebooted_sole_voter_waits_while_its_file_has_further_replicas`. It fails with release 0.4.0.
- **Rejected at first, and [built later](../outdated-members.md):** Waiting for stored learners too. A disk that returns to a time between `member add` and `set-voters`
  equals that of a healthy sole voter whose learners are down, and a learner must never stop commits.
