# `accept-loss` and `confirm-disk` looked only at the voters' ordinary logs

Found by an independent tester (a model), with six scripts.

| Symptom | Cause |
|---|---|
| A repeated `accept-loss --voters` discarded writes that running learners held | The comparison was part of forcing a generation, which was skipped |
| It discarded the writes of a learner that was loading its disk | Only voters were told apart from unreachable members |
| It resumed from an empty disk beside a voter that lacked the seal | That voter counted as kept, but could not be the source |
| Its plan omitted entries after a gap | No status had them |
| It neither refused nor listed an old voter's entries after its stored commit point | Only commit points were compared |
| `confirm-disk` confirmed a disk that a running learner proved rolled back | It asked only the named replica |
| `confirm-disk` left a pending confirmation without a majority | It counted learners as peers |

**Fix.** `MemberSurvey` asks every member and every replica of the file once, learners first, so that a commit during the
survey never makes a learner look ahead. It waits 5 s for a process that is starting or that a member receives from, and
then refuses. `accept-loss` computes its whole plan from that survey, for `--voters` from the statuses that the members would
have in the forced generation, so every check precedes the first change. It forces a generation by itself if a voter lacks
the seal. `confirm-disk`, `member remove` and `set-voters` compare each other member's committed prefix with the voters' logs,
by length and hash.

If the kept log reaches a member's entries after a gap, by hash, the command copies them to the source, which appends them to the
new log (`AcceptedLossKeepsTheEntriesAfterAGapThatItsSourceFills`). Otherwise the plan lists them. Letting that member fill its gap
instead was rejected: a restarting disk may not be written.

A tester then found three mistakes in the fix. A replica that awaited `member add` counted as loading. `--voters` took an unconfirmed
bare majority for one that serves, so no advised command was accepted. A pending voter was called already confirmed.

**Cost.** `member remove` and `set-voters` wait 5 s for a paused member.

**Wrong guess.** Comparing commit points in `confirm-disk` would refuse intact disks: the stored one trails the replies.

**Tests.** `tests/cluster/test_member_survey.py`.
