# An archived entry was reported as `TRIMMED`

- **Found by:** A tester model, as a regression of [an earlier fix](trimmed_read_times_out_without_follower_tcp.md).
- **Symptom:** Only one replica had the archive yet, and it refused calls. `LOG.READ` got `TRIMMED` instead of `TIMEOUT`.
- **Cause:** The replica reported its oldest local position, which the proxy took for its oldest readable one.
- **Fix:** A replica with an archive reports position 1.
- **Cost:** While such a replica refuses calls, an expired entry gives `TIMEOUT`.
- **Test:** `ArchivedEntriesAreNotReportedAsTrimmed`, which fails with the earlier code.
