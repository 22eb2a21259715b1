# Once one merge did not fit, a state of constant size filled the disk

- **Found by:** An independent tester (a model).
- **Symptom:** State files of 96 MiB grew to 360 MiB, and `NOSPACE` never ended.
- **Cause:** A merge needed room for its inputs, and no smaller one was tried.
- **Fix:** The output is estimated from the previous full merge, and a merge that exceeds its space ends. All files are
  merged early while that still fits, and otherwise the newer ones. Writes leave a running merge its space.
- **Cost:** On a tight disk: more frequent full merges, and `NOSPACE` while one runs.
- **Wrong guess:** An estimate from the table's size and a fallback alone still filled the disk in both runs. The
  fallback started before the previous inputs were removed, and the writes meanwhile took the room of the full merge.
- **Tests:** `SpaceRecoveryTest.*`. No test isolates the refusal of writes during a merge.
