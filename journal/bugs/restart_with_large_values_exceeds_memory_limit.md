# A restart with many state files exceeded the memory limit

- **Found by:** A tester (a model).
- **Symptom:** With 150 files and values of 128 KiB, a start took up to 890 MiB of 512, and writes then got `NOSPACE`.
- **Cause:** Each of 16 threads held a block of every file, and [their heaps](thread_heaps_cause_lasting_nospace.md)
  kept that memory.
- **Fix:** The load uses as many threads as keep it within 384 cursors.
- **Cost:** A checkpoint of more than 24 files loads on fewer threads.
- **Test:** `LoadOfManyFilesUsesFewThreads`.
