# Member commands used outdated addresses

- **Found by:** An independent tester (a model).
- **Symptom:** `member add` ignored a corrected address, and refused one that a moved member had given up. Any change
  with an outdated file redirected the nodes that lacked a member's table.
- **Cause:** The plan used the log's addresses, and the seal those of the file, unchecked.
- **Fix:** Both take the file's address, unless the member answers only at that of the log. `member add` commits a
  changed address of a member.
- **Cost:** Two calls for each differing address.
- **Test:** `test_repeated_add_corrects_the_address`, `test_new_member_takes_the_address_that_another_has_left` and
  `test_outdated_file_does_not_redirect_a_member`. They fail with release 0.4.0.
