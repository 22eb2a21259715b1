# The disk of a replaced machine voted at once in a later generation

- **Found by:** an independent tester (a model), on real processes. Release 0.4.0 does not have this bug; the fix for
  [absent voters](member_add_invalidates_absent_voters.md) brought it.
- **Symptom:** A replacement missed a `member add`, and acknowledged a debit. Its predecessor then returned, entered as confirmed,
  and the funds were spent again. The same happened to the original of a volume that had moved by a snapshot, with nobody absent.
- **Cause:** Every complete disk of a voter took the seal's tokens over. The entry resets the incarnations, which had voided the old disk.
- **Fix:** The leader names one disk in the seal, by the voter's incarnation, and only that disk takes the tokens over. The name uses
  the field of the boot ID, which release 0.4.0 ignores without a disk ID. Issued tokens pass to no other disk.
- **Cost:** Under a leader or a command of release 0.4.0, an absent voter without valid tokens recovers. A disk that has taken one more
  incarnation while the seal was pending enters unconfirmed, and after two it recovers.
- **Test:** `EntryTokenScenario.Original*`, `DiskNamingTest.*`; `BUG_ANY_DISK_TAKES_TOKENS` in `seal.pml`; the seeds' `change_beside_absent_voters`.
- **Wrong guesses:** The model had only one disk for a voter, so "no recovery ends after the seal" seemed enough. Accepting any
  incarnation from the sealed one on fails too: a dropped seal can return, and then both disks match. The leader cannot infer absence: unchanged tokens
  unconfirmed a running voter after `accept-loss` (`ChangeAfterAnAcceptedLossKeepsTheSurvivorConfirmed`), and heartbeats outlast a crash. So the command names those that answered,
  in a field of its own: a cleared boot ID unconfirmed absent voters under a leader of release 0.4.0.
