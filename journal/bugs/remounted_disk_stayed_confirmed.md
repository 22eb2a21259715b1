# A disk that returned rolled back from another machine was confirmed at once

- **Found by:** An independent tester (a model).
- **Symptom:** One rolled-back disk lost an acknowledged debit, and the funds were spent twice.
- **Cause:** The first machine's mark still had the `boot_id` of the snapshot, and recorded nothing about the mount.
- **Fix:** The mark also records the inode number of the file system's directory in `/sys/fs`. The kernel creates that with the
  superblock, and allocates the numbers cyclically. A different number counts as a reboot. A bind mount and a mount namespace share
  the superblock.
- **Rejected:** The mount ID, which changes with every namespace. The device's `diskseq`, which misses a device that stays attached.
- **Limits:** It needs ext4, XFS, Btrfs or F2FS, and `/sys`. Only ext4 and Btrfs were run. The first start after an upgrade has no recorded number.
- **Wrong guess:** That Btrfs shows no remount. A second reader (a model) pointed to `/sys/fs/btrfs/FSID`, and the test failed on Btrfs until that was read.
- **Cost:** After an unmount, a bare majority waits as after a reboot.
- **Test:** `test_remount_makes_a_disk_unconfirmed_but_a_new_namespace_does_not`.
