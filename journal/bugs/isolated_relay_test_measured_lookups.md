# A test blamed an isolated relay for waits on the disk

- **Found by:** A developer (a model), when another random sequence raised the test's longest gap from 35 to 74 ms.
- **Symptom:** With a zone relay cut off, a proxy's clients paused repeatedly. The test listed that as a known issue.
- **Cause:** The trace shows commits through the other relay during the whole gap. All 12 clients waited for deferred
  commands, with old request IDs.
- **Fix:** The test sends no reads and no repeated IDs, and now requires the gaps below 10 ms that it had expected to fail.
- **Cost:** None.
- **Test:** `ZoneRelayScenario.ProxyDoesNotRetryAnIsolatedRelay`.
- **Wrong guesses:** Withdrawing `can_relay` from a follower with a silent leader changed no gap.
