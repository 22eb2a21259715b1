# Handing over from a slow leader

## Problem

On separate virtual machines, the host of one or two replicas usually withheld 1 to 3 cores. As a follower
such a machine costs little. As the leader it set the latency: the p50 at 300,000/s was 20 to 34 ms, and 10
to 13 ms after `cidrel transfer-leader` to a healthy replica on the same machines.

## Options

| Signal | Verdict |
|---|---|
| The leader's round trips alone | A leader has more work, so an overloaded cluster would move its leadership in circles. Not built. |
| Steal time | It is independent of the role, but covers one cause only. Not built. |
| Round trips, and the time from an append to its flush | The second depends on the role: 102 against 61 us on equal simulated disks. A test caught the needless handover. |
| Round trips, and the duration of a flush | Chosen. Slow hosts had flushes of 2.4 to 10 ms, healthy ones 0.5 to 1.3 ms. Replicas that share a machine have equal ones. |

A follower gains credit while it is better on both counts and loses it otherwise. Each handover doubles that
replica's timeout.

## Results

Five handovers happened by themselves. Two measured runs with one had longest gaps of 23 and 28 ms,
against 22 ms in a run without. Two of
the five were marginal, with flushes about twice as long and round trips of 5 ms against 2 ms.

In one run the leader lost 2.6 cores and could not keep up, yet handed over only after about 15 s. Its own
queue made every follower report that it lagged, and lagging followers were excluded. A successor is now
compared with the best follower instead. A simulated scenario reproduces this and passes; we did not meet
such a host again.

Later runs had seven handovers in 22 minutes, each with round trips 2.1 to 6.6 times and flushes 1.9 to 6.5 times the
successor's. Twice the role returned to the machine that had first given it up, and left it again within 35 s. The hosts'
load varies, and part of the difference may be the leader's own work; we did not separate the two.

A leader with only a slow network, or only a slow processor, is not replaced.
