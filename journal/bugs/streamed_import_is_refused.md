# Half of a streamed import is refused

- **Found by:** An independent tester (a model).
- **Symptom:** A proxy's only client streamed 8,000 writes of 1 KB faster than they committed, and 43 to 60% got
  `OVERLOADED`. Sent at once, or with release 0.3.0, all committed.
- **Cause:** `Batcher::enqueue_request` sets `is_open_loop` if a pipeline grows for over 40 ms without a reply, and
  backpressure never clears it. The wait behind the connection's own commands then counts as queueing delay.
- **Fix:** Fewer than 16 such connections are no overload unless they carry retries, and paused ones do not count. See
  [the rules for refusal](../flow-control.md#refusing-only-an-overload). A paused pipeline also restarts its timeouts
  while it gets replies, since four bulk clients on a slow path got `OVERLOADED` after 4.5 s in the queue.
- **Wrong guess:** Clearing `is_open_loop` at the first pause. An import just above the capacity is refused before it is
  ever paused, and a stall pauses the connections of a real retry storm too.
- **Second attempt:** Any reply restarted the timeouts, also one that waits behind a skipped command. Seeds 100 and 462
  then got a late reply. Only the reply to the first command does now.
- **Tests:** `StreamedImportIsServed`, `ImportsJustAboveTheCapacityAreServed` and
  `BulkClientsThatAdvanceSlowlyAreServed`.
