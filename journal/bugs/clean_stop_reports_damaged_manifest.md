# A clean stop reported a damaged manifest

Found by a tester model. `SIGTERM` during the scrubber's read of the manifest logged `manifest_damaged`.

**Cause and fix.** The scrubber took the cancelled read for damage, as in
[clean_stop_deletes_history_log_id](clean_stop_deletes_history_log_id.md). It now acts only on an error that indicates
damage.

**Test.** `CancelledReadTest.ScrubberReportsNoDamagedManifest`.
