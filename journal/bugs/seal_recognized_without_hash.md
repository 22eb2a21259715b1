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

## Followers that do not know of the commit (open)

- **Found by:** The test above, once an unrelated change had shifted its schedule.
- **Symptom:** The seal arrived within a millisecond of five acknowledged writes. Both followers had them, but not their commit, so they adopted the seal and
  dropped them. Only the leader stopped, with the writes.
- **Why it is open:** Two cases give a follower the same log and report. In one, its leader has committed the entry at the seal's index. In the other, that leader was
  deposed first, and a later view has committed an older seal, which the follower must adopt. A `Membership` does not name the view of that commit. A delay would not
  help, since a leader that stops sends no commit point.
- **Tests:** The test above assumed that the followers knew of the commit, and now waits for that. `KnownIssueFollowersThatKnowNoCommitAdoptAContradictingSeal` shows the other order.
