# The adoption of orphans waited for an unreachable member before each one

- **Found by:** A model, by reading, after a tester had seen replicas stay `recovering` for over 37 s. That run was not reproduced, so its cause may differ.
- **Symptom:** With one silent peer, a replica made 346 calls that timed out in order to adopt 27 orphans.
- **Cause:** Each repair step asked the peers for the gap, searched its end with them, and then adopted a single orphan.
- **Fix:** After an adoption, the next step tries the next orphan first.
- **Test:** `UnreachablePeerIsNotAskedAgainForEachOrphan`, which fails without the fix.
