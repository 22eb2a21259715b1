# A state that had shrunk kept the cluster in `NOSPACE`

- **Found by:** An independent tester (a model).
- **Symptom:** After 80,000 holds were released, 25 MiB of state files stayed on an exhausted disk. A merge would have
  written 259 KiB.
- **Cause:** Tombstones are smaller than their records, so no merge was due, and the oldest file's size served as the
  estimate of its output.
- **Fix:** A low or exhausted disk makes a merge of all files due. The live memory bounds its output once a checkpoint
  has every write, and an exhausted disk requests that checkpoint.
- **Test:** `ShrunkStateTest`. The script now ends in its setup, since the replicas merge to 259 KiB at its first limit
  of the disk.
