# `LOG.READ` reported an entry as unreadable while a learner had it

- **Found by:** An independent tester (a model).
- **Symptom:** An object was damaged, the voters had trimmed its entries, and a learner with a higher limit had them.
- **Cause:** Proxies ask only voters, and a voter read trimmed positions only from the archive.
- **Fix:** A voter asks the other members before it reports an unreadable object.
- **Limit:** An unreachable learner is not awaited. The object is uploaded again only when that learner trims its
  entries.
- **Test:** `LearnerServesTheEntriesOfADamagedObject`.
