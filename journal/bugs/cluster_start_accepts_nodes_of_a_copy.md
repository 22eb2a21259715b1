# `cluster start` succeeded on a copy of a running directory

- **Found by:** A tester model.
- **Symptom:** It exited with 0, although the copy's nodes could not bind their ports.
- **Cause:** The original's nodes answered the status calls first.
- **Fix:** `start` and `start-node` count only an answer from the process that holds the PID file.
- **Test:** `test_copy_of_a_running_directory_does_not_start`.
