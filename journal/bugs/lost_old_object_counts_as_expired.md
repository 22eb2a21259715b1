# A lost object counted as expired although older ones remained

- **Found by:** A model, by reading the argument for leaving it.
- **Symptom:** With `log.archive_expires`, any gap among entries of more than a day gave `TRIMMED`.
- **Cause:** The reader compared the gap only with the present time.
- **Fix:** A lifecycle rule deletes by age, so a gap is a loss while the oldest object ends 48 hours before it. One day is for the
  rule's rounding, and one for the store's delay.
- **Rejected:** Old time marks as the evidence, since a rule may exclude `times/`.
- **Cost:** One more listing and download for a read in a gap. An entry's time stands for its upload's, so old entries that were
  uploaded late cause `ERR` for an expired gap until they expire too.
- **Second fix:** An independent reader (a model) noted that S3 tells an object's expiry in `x-amz-expiration`. Its distance from
  `Last-Modified` gives the rule's days, which replace the one day for the time marks. That costs one listing and one byte for each lookup.
  After a rule is lengthened, a gap with a surviving mark gives `ERR` until it is declared, as a tester confirmed. The store tells only the
  present rule, so the other answer would hide a loss (`KnownIssueLengthenedLifecycleRuleTurnsAnExpiryIntoALoss`). Only a mock has sent the header to this code.
  `test_lost_object_is_no_expiry_before_the_age_that_the_store_reports` fails with the earlier binary.
- **Open:** A directory, a store without that header, or one whose oldest objects are in cold storage. A rule of 30 days that has lost its
  objects of day 28, and a rule of 28 days, leave the same objects there. `KnownIssueLostObjectOlderThanADayCountsAsExpired` and
  `OldObjectsExpire` are such a pair.
- **Tests:** `GapIsALossWhileAMuchOlderObjectExists`, which fails without the fix, and `ObjectsOfTwoDaysExpireInAnyOrder`.
