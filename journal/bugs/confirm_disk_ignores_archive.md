# `confirm-disk` succeeded although the archive contradicted the disk

- **Found by:** an independent tester (a model), once. It was then reproduced on real processes.
- **Symptom:** The command exited with 0. The leader then found the archive's later write, and the cluster stopped.
- **Cause:** The command compared only the members' logs, and only a leader drew a conclusion from the archive.
- **Fix:** A replica reports `missing_archived_position` if it has another entry there, or if even its uncommitted entries cannot reach it. The
  command refuses if every disk of the majority reports one.
- **Limit:** The leader still decides if the archive answers late, or if uncommitted entries may have the position.
- **Test:** `test_confirm_disk_refuses_disks_that_the_archive_contradicts` failed without the fix.
