# `member set-voters` succeeded although other replicas had become the voters

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A pending switch committed while `set-voters` with the old names waited for them. It exited with 0 and printed the old voters.
- **Cause:** The command compared the names with the membership from before its wait, which ready learners also end.
- **Fix:** If it has nothing to commit, it fetches the membership again, and fails if the voters have changed.
- **Test:** `test_set_voters_fails_if_another_change_replaces_a_voter_that_it_awaits`. With the earlier code, the command exits with 0. The tester's script passes too.
