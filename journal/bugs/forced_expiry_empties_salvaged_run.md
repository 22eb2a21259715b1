# After a forced expiry, a peer certified a salvaged run that lacked IDs

Found by a tester model, as a regression of the [forced expiry](dedup_retention_does_not_end_nospace.md). A replica
rebuilt a damaged run from a peer that had dropped its IDs. Its replay then executed a logged retry, and it served a
double credit.

**Cause.** A peer refused its records only if its checkpoint had a later position. A forced expiry raises the floor at the
same position, and so does a lower `dedup.max_batch_age_commands`.

**Fix.** The request names the caller's floor. A peer refuses if its own floor is higher and reaches the requested
positions.

**Test.** `RequestIdExpiryTest.PeerWithAHigherFloorAtTheSamePositionRefusesItsExpiredRecords`.
