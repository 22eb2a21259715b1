# `CLIENT LIST` stalled the other clients

- **Found by:** A tester model, on a204583.
- **Symptom:** With 2,000 connections that pipelined `CLIENT LIST`, another client's write took 5 to 6 s.
- **Cause:** Each command visits every connection, and the proxy ran all that one read had delivered. `CLIENT KILL` did
  too.
- **Fix:** Such commands wait in a queue of their own, and each poll runs one. The slowest write now took 0.2 s on a
  crowded host.
- **Cost:** One more iteration of the event loop for each of these commands.
- **Test:** `ClientIsolationTest.EachPollRunsOneCommandThatVisitsAllConnections`. It fails without the queue.
