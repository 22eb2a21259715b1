# Setting a deduplication window does not end NOSPACE (open)

Found by a tester model. With a disk full of request IDs, setting `dedup.retention_commands` dropped none, and `NOSPACE`
continued.

**Cause.** A window applies only to later positions, and `NOSPACE` refuses the writes that would create them.

**Why it is open.** No safe fix was found, and none was tried in code. Every batch under `NOSPACE` has the same known
position, so a higher floor would void them all, reads included. Also, the index does not record which holds closed in
the last W writes before a first window, so dropping any old ID at once could let such a hold execute twice. The runbook
now says how early the window must be set.

**Test.** `test_window_that_is_set_during_nospace_expires_old_request_ids` is expected to fail.
