# The original of a resumed copy was trusted

- **Found by:** A review of a204583, by reading.
- **Symptom:** Not seen on processes. In the simulator, an original disk took the place of its copy without a recovery,
  although the copy had voted.
- **Cause:** Both have one incarnation, and the peers' marks need not be ahead of the original.
- **Fix:** The renewed `log_id` already keeps the two from leading one view. A disk with the old ID that arrives after a
  renewal from copies now recovers.
- **Cost:** None.
- **Test:** `RenewalScenario.OriginalOfAResumedCopyRecovers`.
- **Tried without success:** Nothing.
