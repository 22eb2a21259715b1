# A deep pipeline with its own duplicates was refused

- **Found by:** A tester model, as a regression of [the limit on queue delay](overload_outlasts_its_cause.md).
- **Symptom:** The only client of a proxy got `OVERLOADED`. In the simulator, that was over 60% of its attempts.
- **Cause:** The duplicates waited behind their own pipeline while their originals committed, exactly as retries do.
- **Fix:** `BurstTracker` excludes the commands that a client sent at once: those that arrive within 1 ms of their
  predecessor, or after backpressure has delayed them. The first command of such a burst counts. So do the first 32 if
  earlier commands still await their replies, because an open-loop client may coalesce its writes.
- **Cost:** Retries give no evidence if they share a connection that never pauses for 1 ms, or that is always at
  `proxy.max_pipelined_commands`. Only backpressure limits those, as in 0.2.0.
- **Limit:** A client that keeps a queue of over 20 ms with many small bursts of duplicates still looks like one that
  retries, and is limited.
- **Tests:** `RetryStormScenario.DeepPipelineWithItsOwnDuplicatesIsNotRefused` and
  `EqualDeepPipelinesOfTwoClientsAreNotRefused`. Both fail without the fix.
- **Rejected without a trial:** A minimum wait alone, since a deep pipeline waits long. Ignoring duplicates of the same
  connection, which leaves two clients that replay the same input, and misses retries on one connection.
