# One batch that exceeded a link's buffer stopped all commits

- **Found by:** An independent tester (a model).
- **Symptom:** Behind a shaper with a buffer of 40 KB, one write of 64 KiB never reached a majority, and nothing committed again.
- **Cause:** A message of up to 64 fragments left in the same order each time, so the link dropped the same end. A proxy also sent
  each later resend to all replicas, and the first copy filled its own link's buffer before the leader's copy.
- **Fix:** The packer remembers 1,024 recent messages, and starts each resend 0.618 of the message further. One new message in 16
  starts at random, in case it is a resend that the table forgot. Resends of a batch over 8 KiB without a result go to the leader alone.
- **Cost:** A table lookup for each fragmented message, and up to one more datagram for one in 16 of them. A multicast now hashes its
  message once, not once for each destination.
- **Tests:** `LimitedLinkScenario.BatchLargerThan*`, `FramingTest.CompletesAMessage*`.
- **Not chosen:** A random start for every message, which pads the short fragment's datagram on the commit path. Requests for single
  fragments, which need a new frame type and a copy of each sent message.
