# With a tiny window, timeouts did not reduce the batches

- **Found by:** The simulator, in seed 4125.
- **Symptom:** With `protocol.max_in_flight_bytes` of 2 KiB, slow disks and clients that close after about 20 ms, nothing
  was acknowledged for 20 s. Each batch had 240 KB, and took 48 ms to commit.
- **Cause:** Timeouts reduce the window to 4 KiB, and batches shrank only while it was below its maximum. A maximum of
  4 KiB or less never was, so one batch took all queued commands.
- **Fix:** Batches are also a quarter of the window while timeouts limit the admission.
- **Cost:** None with the default window, a quarter of which is the largest batch.
- **Test:** `FlowControllerTest.TimeoutsReduceTheBatchesOfAWindowThatCannotShrink`. Of 150 schedules with that seed's
  configuration, three failed before the fix, and none after it.
