# Orphans filled the disk during a transfer

- **Found by:** A tester model.
- **Symptom:** After `accept-loss`, a returning replica ran out of space, and never finished its transfer.
- **Cause:** Orphans that the peers had trimmed were deleted only after the transfer.
- **Fix:** With a retention limit, the transfer deletes them once the peers report those positions as trimmed.
- **Cost:** They are gone even if that transfer then fails.
- **Test:** `OrphansThatThePeersHaveTrimmedAreDeletedDuringTheTransfer`. It fails without the fix.
