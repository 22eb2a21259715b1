# Repeated fetches and heartbeats kept a slow link congested

- **Found by:** An independent tester (a model). A sweep over link rates and queue sizes in the simulator found the heartbeats.
- **Symptom:** After a burst of 2 MiB over links of 5 Mbit/s, nothing committed for over a minute.
- **Cause:** Four senders ignored the queue. A follower repeated its fetch every 40 to 100 ms, and asked for 1 MiB whatever arrived.
  Each proxy resent its oldest batch to all replicas at 2 Mbit/s. In a view change, heartbeats every 4 ms alone filled such a link.
- **Fix:** See [resend pacing](../resend-pacing.md).
- **Cost:** The third repeat of a fetch waits for a heartbeat's echo, which takes up to 20 ms under load.
- **Tests:** `LimitedLinkScenario.PayloadFetchesLetTheQueueOfASlowLinkDrain`, `HeartbeatsLetTheQueueOfASlowLinkDrain`.
- **Wrong guess:** That rotating fragments and waiting for echoes would suffice. Three configurations of the sweep still stalled for 30 s.
