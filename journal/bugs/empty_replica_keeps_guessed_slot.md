# An empty replica kept a guessed slot or an outdated ID

- **Found by:** The known issues of release 0.4.0.
- **Symptom:** It exited with `belongs to no member`, also after a restart, if it had started before its peers or had
  first heard from an outdated member.
- **Cause:** The slot and the ID of its first Membership were final.
- **Fix:** Until a directory that was empty is first ready, it may take another ID. For another slot, the process
  deletes the file `identity`, stores the newer Membership and starts again.
- **Cost:** None.
- **Test:** `test_empty_replica_that_took_itself_for_a_founder_joins` and
  `test_member_that_is_added_again_may_first_hear_from_an_outdated_one`. They fail with release 0.4.0.
- **Rejected:** Waiting for a peer instead of guessing. After the loss of all disks, `accept-loss` needs running
  replicas.
