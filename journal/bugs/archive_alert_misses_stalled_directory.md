# No alert showed an archive directory that hangs

- **Found by:** A tester model.
- **Symptom:** With a frozen mount, nothing was archived for 200 s, and `history_archive_failing` stayed 0.
- **Cause:** Only a task that returned an error counted as a failure.
- **Fix:** The archiver also fails once its running tasks have had no completion for 60 s.
- **Cost:** A store that needs over 60 s for one object raises the alert too.
- **Test:** `BlockedUploadCountsAsAFailureUntilItCompletes`. It fails without the timeout.
- **Tried without success:** Nothing.
