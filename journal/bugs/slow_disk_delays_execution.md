# A slow disk kept a lagging replica behind for seconds

- **Found by:** A scenario, during other work.
- **Symptom:** `VerySlowReplicaCatchesUp` failed in 4 of 12 seeds, once a further read at a start had changed the
  simulator's random numbers.
- **Cause:** A `LogStream` knows nothing of the own disk at first, and gives it several reads. It never abandoned those,
  and pages are executed in order.
- **Fix:** A local read that takes 0.8 s moves to a peer that has the page, and its duration counts against the disk.
- **Cost:** Such a page is read twice.
- **Test:** `VerySlowReplicaCatchesUp`, with its unchanged seed.
