# A replica with a damaged checkpoint exited at each start after `accept-loss`

- **Found by:** A tester model, in the fix that converts reference segments before a discard.
- **Symptom:** `transfer_started`, then `node_failed`: its history differed from its peer's.
- **Cause:** The discard now waits for the conversion. Meanwhile the repair replaced the damaged checkpoint by one of the
  new log, although nothing had shown that the stored entries belong to that log.
- **Fix:** One rule, which also covers the time before the conversion: a peer's checkpoint replaces a damaged one only
  while the stored log is verified.
- **Cost:** After an accepted loss, that repair starts only once the replica has compared its log with the leader's.
- **Test:** `LossScenario.DamagedCheckpointIsNotReplacedBeforeItsDiscard`, which fails without the fix. The script holds.
- **Tried without success:** Nothing.
