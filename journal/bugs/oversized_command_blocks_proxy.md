# A command larger than a batch blocked its proxy

- **Found by:** A tester model, on a204583.
- **Symptom:** A command of a custom state machine that encoded to over 256 KiB stopped all submissions for 4.4 s, and
  then got `OVERLOADED`.
- **Cause:** It fitted no batch, and stayed first in the queue until it expired.
- **Fix:** A command is queued only if it and its largest reply fit an empty batch, by the batch builder's own test.
  Otherwise it gets `ERR`.
- **Cost:** None.
- **Test:** `OversizedCommandTest.CommandOrReplyThatExceedsAnEmptyBatchGetsAnError`. It fails without the check.
