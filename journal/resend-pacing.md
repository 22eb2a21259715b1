# Resends over slow links and short queues

Timers that were tuned for fast links kept slow ones congested for good. We swept 28 combinations of rate (3 to 1,000 Mbit/s), queue
(8 KB to 9 MB), limited link and load in the simulator, which packs and reassembles real datagrams there. In 13 of them a small write
after the load did not commit within 20 s. All figures are of one seed.

| Step | Combinations without a commit within 20 s | 32 writes of 64 KiB, 100 Mbit/s, 40 KB |
|---|---|---|
| Before | 13 | never |
| Each resend starts at another fragment; a fetch is repeated after an echo; a proxy's resends for votes back off | 3 | 3.0 s |
| A congestion window for fetches; an echo counts as evidence of loss; heartbeats are spaced | 0 | 0.7 s |

The changes within a row were measured only together.

- **Evidence, not a longer timeout.** A timeout from the measured round trip is too short while a queue builds, and outlasts it by
  seconds. The echo of a later heartbeat shows that an answer has left a FIFO queue, and release 0.4.0 already sends it.
- **The window counts only repeated losses,** one key for each, and gains a key for each arrival. Halving it would have undone the
  catch-up at 20% random loss. A window that follows the delay was not built, since a path that has become longer looks like a queue.
  It first counted from the second loss. A tester (a model) showed that a pipeline at 20% loss then took 5.7 s instead of 1.7 s.
  Counting from the fourth gave 2.9 s, and from the sixth 1.6 s, in one run each. A shared link of 10 Mbit/s pays 13 s instead of 10 s.
- **Heartbeats** took 1.7 Mbit/s of a follower's link under load, and about 5 Mbit/s in a view change.
- **Large results** count in the proxy's window with their declared bound. Their resends do not back off, and are paced at 100 MB/s.
  Without that pace, the leader sent 500 MB/s into a queue of 16 KB.

A resend is still a whole message, so a link with a queue shorter than the message carries about half its rate or less. With 3 Mbit/s,
a burst that needs 6 s takes 15 s.

A fetch that waited for an echo first lost a whole timeout for each check. That raised one seed's outage in
`FailoverDuringTheFetchOfTwoGapsKeepsItsProgress` from 118% to 152% of the transfer time. With a check every 4 ms, the mean of 12 seeds
is 101%, against 110% without these fetch rules.
