# History issues that stay open

Two readers have analyzed these. Each named test is an expected failure.

| Issue | Why it stays | Test |
|---|---|---|
| A majority lacks a range, and its last copy is an orphan without a proof | The log's branches now prove an orphan that was committed. That leaves entries of 0.1.0 and 0.2.0, merged branches, and uncommitted entries, if no hash of the position remains. An abandoned orphan then has the same files, and serving it would be a wrong answer. The file stays on the disk | `KnownIssueLastCopyWithoutAProofIsNotAdopted` |
| The same, with the last copy on an unreachable replica | `TIMEOUT` is the right answer until it returns | |

One reader has analyzed these, and built no fix.

| Issue | Why it stays | Test |
|---|---|---|
| A leader pauses its execution to replace a damaged checkpoint | A follower's checkpoint is behind a leader that keeps executing. [A handover before the pause](bugs/leader_pauses_to_replace_its_checkpoint.md) has since been added | `LeaderHandsOverBeforeItPausesToReplaceItsCheckpoint` |
| Two replicas disagree while the third is down | Either may be the wrong one, so any answer could be wrong | |
