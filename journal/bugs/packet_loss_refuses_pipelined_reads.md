# Packet loss slows pipelined reads, and gets them refused

- **Found by:** An independent tester (a model).
- **Symptom:** With 5% loss and 20 ms of delay toward a proxy, 40,000 pipelined reads took 5 s instead of the 1 s of
  release 0.3.0, and a quarter to over half got `OVERLOADED`.
- **Cause:** Not established. By reading, `FlowController::record_loss` takes each lost result for congestion, and
  shrinks the window and the batches.
- **Open:** It is not fixed.
- **Test:** The expected failure `KnownIssuePacketLossGetsPipelinedReadsRefused`. It repeats the reads, and saw the
  first refusals in the third or fourth round.
