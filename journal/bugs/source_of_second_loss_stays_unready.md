# The source of a second accepted loss was not ready

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** An idle leader reported that it was fetching the new log's checkpoint.
- **Cause:** Only a commit ends that download's preparation; `Replica::accept_loss` does not cancel it.
- **Fix:** Open; none was tried. It is in `docs/known-issues.md`, and has no test.
