# A state transfer excluded the only peer that accepted calls

- **Found by:** A tester model. It was a regression of 5e45a38.
- **Symptom:** One of three replicas accepted no TCP, another no UDP, and the third needed a checkpoint. Nothing committed
  in an observation of 45 s.
- **Cause:** One-way peers were readmitted only if `LogStream` had marked all others as unresponsive. A refused call does
  not do that, and an empty disk makes no stream call. If TCP was dropped, the stream abandoned each overdue read in favor
  of the excluded peer, and then called the same source again, so no round ended.
- **Fix:** A transfer readmits one-way peers after 2 s without transferred bytes, and `StoredEntryReader` excludes none.
  That alone left the case of dropped TCP failing. The stream now asks a one-way peer when another source is unresponsive,
  and keeps asking one that has provided a page.
- **Cost:** Commits resume after 3.1 s if TCP is rejected and 16.6 s if it is dropped; before 5e45a38, 1.9 to 2.7 s and
  18.7 s. A transfer that stalls for 2 s for another reason also waits for the timeouts of one-way peers.
- **Test:** `PartialCutScenario.StateTransferUsesAOneWayPeerIfNoOtherAcceptsCalls`. The two rules of the stream have no
  scenario of their own.
