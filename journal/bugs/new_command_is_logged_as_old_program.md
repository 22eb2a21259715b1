# A command that a rolling upgrade added was logged as the old program's

- **Found by:** An independent tester (a model).
- **Symptom:** B added a command in execution version 3 and replaced A. C changed that command and was declared
  compatible with A alone. C's restore executed B's write with another effect.
- **Cause:** The fingerprint's command bits covered only execution version 1, and the logged program never changed.
- **Fix:** The bits cover all commands. From cluster version 3 on, a proxy logs the first listed program that has the
  commands of the cluster's execution version. Nodes compare that as `program_N`, a name for each version, since a node
  takes a membership only from one whose common settings match.
- **Cost:** Eight bits still confuse two sets of commands once in 256 times. `status` shows `program_N` in place of
  `program`.
- **Test:** `ProgramIdentityTest.LogsAsAProgramThatHasTheEnabledCommands` and
  `LogsAsAProgramOfRelease040UntilTheClusterVersionRises`.
