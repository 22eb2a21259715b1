# Partial captures made `NOSPACE` last

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After all holds were closed, writes were refused until a restart.
- **Cause:** Since [captures run while memory is exhausted](nospace_refused_writes_that_free_memory.md), one with `TO` a new account and `KEEP` grows the state beyond what counts as reusable.
- **Fix:** Open; none was tried. It is in `docs/known-issues.md`, and has no test.
