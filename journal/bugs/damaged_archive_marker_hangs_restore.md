# A damaged `history/archive-directory` hung `restore`

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** With zeros at the end of that file, `restore --from` the directory never ended. Release 0.4.0 does not read the file there.
- **Cause:** The file has no checksum, and its bytes were taken for the archive's path. System calls end a path at a zero byte, so every
  subdirectory was the same directory. Other damage hid the archive's later writes, with a warning.
- **Fix:** The path comes from `history/bounds`, which has a checksum. Without that file, a path with a zero byte is ignored.
- **Limit:** `verify` does not check the file. A replica rewrites it at its next listing of the archive.
- **Test:** A new step of `test_directory_that_its_archive_has_overtaken_is_incomplete`, which fails with the earlier binary. It zeroes the
  whole file, so it shows the lost evidence and not the hang.
