# History issues that stay open

Two readers have analyzed these. Each named test is an expected failure.

| Issue | Why it stays | Test |
|---|---|---|
| A corrupt block is unnoticed while the disks with the intact copies are replaced | A replacement verifies each block that it copies, and asks another peer after damage. So replacing one disk at a time keeps an intact copy while any other disk has one. The loss needs damage on all others, and the disk is wiped before the product sees a command. `member remove` could first have the others read their whole history, which takes hours | `KnownIssueCorruptBlockIsUnnoticedUntilItIsRead` |
| A majority lacks a range, and its last copy is an orphan without a proof | The log's branches now prove an orphan that was committed. That leaves entries of 0.1.0 and 0.2.0, merged branches, and uncommitted entries, if no hash of the position remains. An abandoned orphan then has the same files, and serving it would be a wrong answer. The file stays on the disk | `KnownIssueLastCopyWithoutAProofIsNotAdopted` |
| The same, with the last copy on an unreachable replica | `TIMEOUT` is the right answer until it returns | |
| An archive moves, and the copy has damaged objects | A replica compares the objects of its stored entries again. For trimmed ones it has no intact copy, and a download of the whole archive would delay each start by hours. So only the cost prevents a fix. `verify --archive-of` finds them while the old archive exists | `KnownIssueMoveAcceptsACopyWithADamagedObject` |

One reader has analyzed these, and built no fix.

| Issue | Why it stays | Test |
|---|---|---|
| Idle voters refuse a learner that lacks their last entries | No position has a hash on both sides until the next write. The learner's checkpoint hash would need a new request. Neither covers the entries before the learner's own gap; only hashes from the deduplication records would | `KnownIssueIdleVoterRefusesALearnerThatLacksTheLastEntries` |
| A leader pauses its execution to replace a damaged checkpoint | A follower's checkpoint is behind a leader that keeps executing. A handover before the pause needs the storage to report the damage to the protocol | `KnownIssueLeaderPausesExecutionToReplaceItsCheckpoint` |
| Every replica's state files are damaged, and the history is trimmed without an archive | No file determines the state, so only a backup helps | |
| Two replicas disagree while the third is down | Either may be the wrong one, so any answer could be wrong | |
