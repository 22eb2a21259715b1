# An overload outlasts its cause (open)

- **Found by:** Benchmarks under CPU contention, and again [at full load](execution_backlog_stalls_failover.md).
- **Symptom:** After a peak, the cluster commits less than the offered rate, and keeps answering `OVERLOADED` and
  `TIMEOUT`.
- **Cause:** Not found.
- **Test:** None: I could not reproduce it in the simulator. Five replicas got an open loop of 1,000 commands/s of 1 KB,
  and five times the processor time for each byte during 3 s. With five base costs from 120 to 175 ns a byte, and request
  timeouts of 1 s or 200 ms, commands failed during the overload. In each run, the errors ended within a second after
  it. The simulator charges no time for execution and has no contention between threads, and the real load needs a whole
  machine.
