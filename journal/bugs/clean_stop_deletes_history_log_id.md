# A clean stop deleted `history/log-id`

Found by a tester model. `SIGTERM` during the publication of a checkpoint sometimes removed the file.

**Cause.** Shutdown cancels background reads, but not removals. A cancelled read counted as another ID. The scrubber
made the same mistake, and logged a false `manifest_damaged`.

**Fix.** Only an error that indicates damage says anything about a file. Every other one ends the publication or the
scrub.

**Tests.** `CancelledReadTest`.
