# Reads with large replies time out on a limited link

- **Found by:** An independent tester (a model).
- **Symptom:** 40 connections repeated a `LEDGER.DUEHOLDS` of 256 KB through 100 Mbit/s with a queue of 10 ms. Half to
  three quarters got `TIMEOUT`, and under a tenth of the link's bytes were useful.
- **Cause:** The window and `Submitter::resend_overdue_batches` count a batch's payload, and not its results. Each
  resend makes `ProxyTable::resend_retained_result` send up to 960 KiB in one burst.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueLargeRepliesTimeOutOnALimitedLink`.
