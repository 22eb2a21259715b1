# A change took voters with full disks out of service

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `member add` turned `NOSPACE` into `TIMEOUT` for reads and retries.
- **Cause:** A voter takes no part until it has stored the new Membership, which needs new blocks.
- **Fix:** `membership.reserve` keeps that space. A voter that has no reserve issues no tokens, so a change that no
  majority could enter is refused.
- **Cost:** 48 KiB in each data directory.
- **Test:** `LineageScenario.VotersWithFullDisksEnterTheNextGeneration`.
