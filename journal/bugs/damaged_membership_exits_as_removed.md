# A later voter with a damaged file `membership` exited as removed

- **Found by:** an independent tester (a model), with `damaged_membership_exits_as_removed`.
- **Symptom:** A cluster had grown from three voters to five, and one of the new ones had had its disk replaced. After a flipped bit
  in `membership`, it exited with status 4 at every start.
- **Cause:** The replaced disk recorded five replicas, so the first five tables passed as the founders. The replica assumed a
  founder's member ID, and took the real one for that of another member.
- **Fix:** A directory without a stored membership takes the ID of the member with its name and slot, if that member was added no
  later than the generation of the directory's log. The old disk of a member that was removed and added again is still refused.
- **Test:** `test_peers_replace_a_damaged_membership_on_the_second_disk_of_a_later_voter` fails without it.
