# An overload by a connection pool was never refused

- **Found by:** An independent tester (a model), on [the rules for
  refusal](../flow-control.md#refusing-only-an-overload).
- **Symptom:** Request-reply clients with a socket timeout of 1 s offered twice the capacity. From the third second on,
  no write was acknowledged or refused, since each committed just after its client had left.
- **Cause:** A pool adds connections, not pipeline depth, and these clients did not retry. So neither sign of an open
  loop appeared.
- **Fix:** Two more signs: the waiting connections increase in three samples in a row, or clients close connections with
  late commands. A reduction of the window no longer delays the return of an overload after its probe.
- **Cost:** Request-reply clients that join a saturated proxy gradually can get refusals, until 2 s after the last has
  joined.
- **Tests:** `OverloadByAPoolIsRefusedBeforeItsClientsTimeOut` and `QueueWhoseClientsGiveUpIsAnOverload`.
  `DelayAndJitterGetNoPoolRefused` is a guard, and passed before too.
