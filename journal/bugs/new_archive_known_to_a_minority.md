# A replica could create an unmounted `archive_dir`

- **Found by:** A review of the mount guard.
- **Symptom:** Only one replica had used the archive. While it was unreachable, another whose mount had failed created
  the directory on its own disk.
- **Cause:** A majority without the marker confirmed that the archive was new, but only the replicas that had used it
  had the marker.
- **Fix:** The replica that creates the directory has a majority store the marker before its first upload counts.
- **Limit:** A peer of 0.4.0 answers without storing the marker, and replaced disks lose it.
- **Test:** `MajorityLearnsOfANewArchiveAtItsFirstUpload`.
