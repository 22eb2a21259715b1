# Jitter to one follower limits the commit rate without end (open)

- **Found by:** A tester model, as a regression of [the limit for a lagging replica](rebuilt_replica_never_catches_up.md).
- **Symptom:** With 3 replicas, 20 MB/s and 150 ms of jitter to one follower, the rate swung between 5 and 20 MB/s for the
  37 s of the run, and that follower was never ready. A constant 150 ms kept the full rate. No answer was wrong.
- **Cause:** By reading only: `CatchUpThrottle` allows for the low quantile of the round trip, but in-order progress
  follows the high one. Each limit then leads to a lower one, and nothing gives up a limit that does not help. No metric,
  log event or `status` field shows the limit.
- **Why it is open:** It was found too late, and no fix was tried.
- **Test:** None. A scenario at 2 MB/s, with a delay of 0 to 150 ms for each message, kept the full rate.
