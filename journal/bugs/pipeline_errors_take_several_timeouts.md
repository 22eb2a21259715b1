# Errors of a long pipeline took several request timeouts

- **Found by:** A model's earlier run without a majority, in which some pipelined commands got their error after twice
  the timeout.
- **Cause:** A command's timeout starts when it is parsed, and the proxy pauses a connection at
  `proxy.max_pipelined_commands` or behind a `LOG.READ`. Each further window waited for a timeout of its own.
- **Fix:** After a command of a paused connection has timed out without a quorum, the commands that the proxy parses
  from it within 500 ms get `OVERLOADED` at once, unless a quorum returns.
- **Failed attempt:** Behind a `LOG.READ`, the whole 500 ms also refused a command that was sent after all replies had
  arrived. That refusal now ends with the buffered input.
- **Test:** `PartialFailureScenario.LongPipelineWithoutAMajorityFailsWithinOneRequestTimeout`.
