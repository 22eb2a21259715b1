# A failed takeover completed later, and deposed the voters

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Two new voters accepted the plan, but never met, and the command failed. The first region resumed. A plain start of the standby
  then completed the takeover, and every write since the outage went to `abandoned/`.
- **Cause:** A majority of acceptors established its log at the first heartbeats, which precede the first discovery.
- **Fix:** An acceptor with an unestablished log takes part for 3 s after the command's call, or after a discovery that has found a majority of
  acceptors and no serving predecessor. Previous voters that answer get 10 s to resume. If they serve, the acceptors return to that log, as a
  lone one did already. The command's error says that the takeover is pending.
- **Cost:** An interrupted takeover goes on after a discovery, or after 10 s beside a previous voter.
- **Limit:** Acceptors that meet while they reach no previous voter complete it. They cannot tell that from the outage that it was meant for.
- **Rejected:** Letting only the command complete it. A crash just after its calls would need the operator again.
- **Tests:** `RestartOfTheAcceptorsDeposesNobody` and `ReconnectionOfTheAcceptorsDeposesNobody` failed without the fix.
- **Gap in the first fix:** A tester completed the takeover beside previous voters that had renewed their log, or were loading their disks. Any log of
  a previous voter now counts, and a loading replica or an answer without a log holds the takeover for as long as it lasts, also one of release 0.4.0.
  `AcceptorsWaitBesideAVoterOfTheRenewedLog` covers the renewal. `test_unfinished_takeover_waits_for_voters_that_load_their_disks` covers the loading voters.
