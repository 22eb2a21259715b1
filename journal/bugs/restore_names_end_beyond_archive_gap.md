# `restore` named an end position that it could not reach

- **Found by:** A tester model.
- **Symptom:** A stop during parallel uploads left a gap among the newest objects. The error named the last object's end.
  A restore to it failed at the gap, and the target then refused an earlier position as `a part of another restore`.
- **Cause:** The end came from the last object, and only the replay found a gap.
- **Fix:** Before it changes the target, the restore lists the objects that it needs after the end of `--from`. It names
  the position before the first gap as the end, and refuses a later one.
- **Cost:** One list request for each 100 objects that the restore would read. Not measured.
- **Test:** `test_restore_names_the_end_before_a_gap_in_the_archive`.
