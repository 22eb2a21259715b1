# After `accept-loss`, the disk of a replaced machine voted in the new log

- **Found by:** an independent tester (a model), on real processes, also in release 0.4.0.
- **Symptom:** A replacement was cut off from one peer during `accept-loss`, and later acknowledged a debit. Its predecessor and that peer then served without it.
- **Cause:** `accept-loss` confirms a replacement, but no f+1 peers had recorded its incarnation.
- **Fix:** The plan has the incarnation of every reachable voter, so whoever holds the new log knows them. A voter that does not
  vote takes exactly the planned one. The first fix planned none for an unconfirmed disk, and let the voter take one more; a tester lost a debit through each.
- **Cost:** None known. A replica of release 0.4.0 ignores the field.
- **Test:** `OriginalOfADiskThatAnAcceptedLossReplacedRecovers`, `PeersKnowEachIncarnationThatAnAcceptedLossGives`.
- **Rejected:** Letting every disk of an earlier epoch join unconfirmed. An intact voter that missed the command could not complete a bare majority.
