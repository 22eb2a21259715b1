# A paused voter delayed the first adoption of an orphan by 70 s

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** After a takeover by voters with a retention limit, an old voter returned with its history in orphans while a new one was paused.
  It stayed unready for 70 s, again after each restart. [An earlier fix](orphan_adoption_waits_for_each_timeout.md) covered only the later orphans.
- **Cause:** The repair searches the end of a gap before it adopts, and each probe of that search waited 4 s for the paused voter.
- **Fix:** The search treats a peer whose last read has timed out as if it timed out again, without a call. The tester's script then saw the first
  adoption after 10.6 s.
- **Rejected:** Adopting before asking the peers, since an uncommitted orphan can have another time than their copy.
- **Test:** `UnreachablePeerIsNotAskedAgainForEachProbeOfAGap`, which counts 35 timeouts without the fix and 3 with it.
