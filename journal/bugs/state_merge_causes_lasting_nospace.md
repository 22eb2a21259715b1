# The inputs of a finished merge kept the cluster in `NOSPACE`

- **Found by:** An independent tester (a model).
- **Symptom:** Writes stayed refused beside 237 MiB of obsolete files.
- **Cause:** The published manifest named the inputs, and no write could cause the next checkpoint.
- **Fix:** While the disk is low, obsolete files of the state or of request IDs start a checkpoint, which may repeat the
  published index.
- **Cost:** Further checkpoints on a nearly full disk.
- **Test:** `MergeIsAdmittedByItsOutputAndFreesItsInputsWithoutAWrite`.
