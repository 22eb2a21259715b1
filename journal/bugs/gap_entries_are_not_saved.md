# A returning replica does not save the writes that it holds after a gap

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** A follower had the last copy of a debit after a gap, and was down during `accept-loss`. It discarded the debit and wrote no file.
- **Cause:** By reading, `AbandonedWriteSaver::save_uncommitted_writes` visits the `ReplicaLog`, but not the `GapSuffix`.
- **Fix:** Open. No attempt has been made.
- **Test:** None.
