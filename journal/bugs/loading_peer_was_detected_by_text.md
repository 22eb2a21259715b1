# A loading peer was detected by the text of its error

- **Found by:** a review by a model.
- **Symptom:** None yet. Another wording of "is starting" would have let an unfinished takeover complete beside loading voters.
- **Cause:** A loading replica and one that waits for `member add` both refused calls with `EBUSY`. The discovery and the members' survey each
  compared a different text.
- **Fix:** A waiting replica has its own error number, and any other `EBUSY` means loading. `indicates_membership_wait()` alone still
  compares a text, for release 0.4.0, whose wording cannot change.
- **Elsewhere:** `indicates_missing_method()` compares the text of earlier releases too. The tools recognize an authentication failure by a
  constant of their own binary.
- **Tests:** `LoadingReplicaIsRecognizedByItsErrorNumber`, and `test_unfinished_takeover_waits_for_voters_that_load_their_disks`.
