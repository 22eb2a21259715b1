# Segments that 0.3.0 had listed were never compared with the log

- **Found by:** An independent reader (a model), who refuted the argument for leaving it.
- **Symptom:** Another log's segments of 0.1.0 or 0.2.0, mixed in before an upgrade by 0.3.0, were served.
- **Cause:** Only the start that created `identity.segments` compared them, and 0.3.0 created it without that.
- **Fix:** The file `identity.compared` records the comparison, and a start without it compares the listed segments. It stops at the first
  segment with a branch and a hash, so it does not read the later history. A command that the program can no longer parse skips it.
- **Cost:** On a cluster that began with 0.1.0 or 0.2.0, the first start of this release reads those releases' retained entries once.
- **Rejected:** Comparing in the background. A mismatch names no segment, so the replica would have to give up all of them unattended.
- **Open:** A trimmed log with expired IDs, which has [nothing to compare](../identical-evidence.md).
- **Test:** `test_mixed_segments_that_were_listed_without_a_comparison_are_refused`, which fails with the earlier binary.
