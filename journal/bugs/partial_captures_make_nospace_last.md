# Partial captures made `NOSPACE` last

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After all holds were closed, writes were refused until a restart.
- **Cause:** Since [captures run while memory is exhausted](nospace_refused_writes_that_free_memory.md), one with `TO` a new account and `KEEP` grows the state beyond what counts as reusable.
- **Fix:** An option can declare `may_grow_state`, which `TO` does, and the proxy then treats the write like any other. Without
  `KEEP` the new account can be larger than the closed hold, so that form is refused too.
- **Cost:** A proxy does not know which accounts exist, so it also refuses a capture to an existing one.
- **Test:** `CaptureThatMayCreateAnAccountIsRefused`, which fails without the fix.
