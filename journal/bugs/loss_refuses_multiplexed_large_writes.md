# Loss got a light load refused if some writes were large

- **Found by:** An independent tester (a model), on [the fix for loss](packet_loss_refuses_pipelined_reads.md).
- **Symptom:** With 5% loss and 10 ms of delay, up to 27% of 100 writes a second on 20 connections got `OVERLOADED`, if
  one in seven had 64 KiB.
- **Cause:** A resend carried the current `first_pending_sequence`, so it was another message, and its fragments did not
  complete the earlier copy: 40% of the large batches were lost twice. Each loss also cut the window to what was in
  flight, which undid its growth.
- **Fix:** A resend repeats its first header, after which 20% were lost twice. Two losses of a large batch count as
  random, and without a queue they do not cut the window.
- **Second cause:** Resent batches give no latency sample, so one batch that had waited for a lost one could reduce the
  window to 21 KB. Beside losses without a queue, the first reduction now needs four slow samples
  (`LatencyBesideRandomLossesReducesTheWindowOnlyIfItLasts`).
- **Test:** `DatagramLossGetsNoLightLoadWithLargeWritesRefused`.
