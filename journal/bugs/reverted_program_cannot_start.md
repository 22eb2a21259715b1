# A follower that returned to its peers' program gave misleading advice

- **Found by:** A tester model, on [the execution hashes](changed_program_replays_acknowledged_commands.md).
- **Symptom:** One follower executed a write with a changed program, and was reverted before its next checkpoint. It then
  exited at every start with `start the program that wrote the log`.
- **Cause:** A replica compares a replay with its own first execution, and cannot know which one the clients saw.
- **Fix:** Of the advice only: the error and the manual now say to delete `execution-hashes-*`. The stop is intended.
- **Test:** `ReplayWithChangedLogicStopsUntilTheOriginalProgramReturns` checks that the error names those files.
