# A seal was recognized by its index alone

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** Disks that were rolled back without evidence keep their log ID. They adopted a generation of the
  abandoned branch.
- **Cause:** Neither `is_own_log` nor `holds_seal` compared the seal with the log.
- **Fix:** `contradicts_seal` compares the hash, or else uses that keys ascend and that only a later generation commits
  after a seal.
- **Cost:** None known. A log that has committed nothing since the rollback cannot tell.
- **Test:** `LineageScenario.SealThatTheCommittedEntriesContradictIsNotAdopted`.
- **Wrong guesses:** Ignoring such a seal is not enough. It proves that one log ID has two histories, so the replica stops.

## Voters that do not know of the commit (partly open)

- **Found by:** The test above, once an unrelated change had shifted its schedule. It now waits until the followers know of the commit.
- **Symptom:** The seal arrived within a millisecond of five acknowledged writes. Both followers had them, but not their commit, so they adopted the seal and
  dropped them.
- **Cause:** Only committed entries were compared with the seal.
- **Fix:** `find_seal_conflict` looks for an entry at or before the seal's index with a later key. The voter then ignores the seal, as if the message were
  lost. Once that entry commits, the rule above stops the replica.

| The voter's last normal view | It ignores the seal | Why a genuine seal is not blocked |
|---|---|---|
| That of the seal, and the entry is synced | Always | That view's leader syncs nothing after its seal |
| A later one, as a follower of three voters | Always | It and its leader are a majority that has dropped the seal |
| A later one, as the leader or with more voters | While its log serves | A view that lacks a committed seal has no majority |

- **Tests:** `FollowersThatKnowNoCommitRefuseASealOfAnEarlierView`, `FollowersThatKnowNoCommitRefuseASealOfTheirView` and
  `ServingVotersRefuseASealUntilTheirConflictingEntryCommits` each failed on all three seeds without their rule. `SealConflictTest` has the cases that must
  adopt, and `seal.pml` checks that the first two rules refuse no committed seal.
- **Wrong guesses:** That the leader always keeps the writes: a proxy can learn of the commit first. That the view of the seal's commit had to be stored:
  with three voters, a follower's own view is proof enough.
- **Rejected:** A stop with a reason once the seal's generation serves. Its scenario never reached it, since the adopters fetch only from voters, and none had the seal.
- **What remains** has two cases with the same log and report, which need opposite answers:
  - The seal has a later view than the voter. Without a rollback, this voter has missed a view change that dropped its entry, and the next generation may need
    it. See `KnownIssueFollowersThatKnowNoCommitAdoptASealOfALaterView`. An independent tester (a model) showed it on real processes, where a plain restart before the
    rollback was enough for the later view.
  - The third rule's voter has lost its majority. Without a rollback, only a minority has installed its view, and a later view has committed the older seal
    (`BUG_LEADER_REFUSES_SEAL` in the model). See `KnownIssueLeaderThatIsCutOffAfterItsFirstCommitAdoptsASeal`.
