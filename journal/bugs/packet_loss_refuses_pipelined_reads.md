# Packet loss slows pipelined reads, and gets them refused

- **Found by:** An independent tester (a model).
- **Symptom:** With 5% loss and 20 ms of delay toward a proxy, 40,000 pipelined reads took 5 s instead of the 1 s of
  release 0.3.0, and a quarter to over half got `OVERLOADED`.
- **Cause:** A batch was sized by its payload, so the results of 1 KB of reads took 20 datagrams, and two thirds of them
  were lost. Each loss reduced the window by the whole batch. Pipelines that had been sent at once then counted as an
  overload.
- **Fix:** A batch counts with the expected replies to its reads, a first loss reduces the window by little, and such
  pipelines are no overload. See [the rules for refusal](../flow-control.md#refusing-only-an-overload).
- **Test:** `PacketLossGetsNoPipelinedReadsRefused` and `DatagramLossGetsNoMultiplexedConnectionsRefused`.
