# The rule for a seal from an unknown sender was both too wide and too narrow

- **Found by:** an independent tester (a model), twice, in the fix of [a clone's member change](block_clone_change_stops_original.md).
- **Symptom:** Two members that had missed a move answered each other, and never rejoined. A learner adopted a clone's seal during a restart
  of the voters, and passed it on to them, which stopped the original. A serving voter did the same while any member was down.
- **Cause:** A member believed an unknown sender if nobody had answered its last discovery. But an equally outdated member proves nothing,
  and a serving voter asks only its silent members.
- **Fix:** It believes one only while no member of its generation serves, and no majority of those voters answers, since any majority has a
  committed seal. Its reports then say that the seal is unproven, and every node drops them until it has that entry.
- **Follow-up:** The operator's commands dropped them too, so a takeover found no member in such a standby. They now use those reports if
  there is no other. `CommandUsesAnUnprovenSealOnlyWithoutAnotherAnswer` fails without that.
- **What remains:** That one member waits for the clone's seal, because a real move sends it the same messages. The mark is in memory, so after
  a restart it passes the seal on. Nodes of 0.4.0 ignore the mark.
- **Rejected:** Ignoring every member that lacks its seal. After a loss of the seal's holders, the other voters would stay in different generations.
- **Tests:** `test_two_members_that_missed_a_move_and_answer_each_other_rejoin`, `IsolatedLearnerPassesTheSealOfACloneToNobody` and
  `ServingVoterIgnoresACloneWhileAMemberIsDown`.
