# Reads with large replies timed out on a limited link

- **Found by:** An independent tester (a model).
- **Symptom:** 40 connections repeated a `LEDGER.DUEHOLDS` of 256 KB through 100 Mbit/s with a queue of 10 ms. Half to
  three quarters got `TIMEOUT`, and under a tenth of the link's bytes were useful.
- **Cause:** The window and the pace of resends counted a batch's payload, and not its results. Each resend made the leader
  send up to 960 KiB in one burst.
- **Fix:** A batch counts with its expected replies, in the window and in the [pace of its resends](../resend-pacing.md).
  The same load now gets no error, and 42% of the link's bytes are useful, in one run.
- **Cost:** Lost results are sent again at up to 100 MB/s for each proxy.
- **Test:** `AdmissionScenario.LargeRepliesArriveThroughALimitedLink`.
- **Wrong guess:** That the window alone would do. The backoff of 40 ms then left the link idle, and some reads still timed out.
