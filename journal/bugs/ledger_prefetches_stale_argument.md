# The ledger prefetched a key from a freed payload

- **Found by:** A model that read the code.
- **Symptom:** For a command without arguments in a class derived from `Ledger`, `prefetch_keys` passed on the first
  argument of an earlier command, whose payload may have been freed. The built-in commands all have arguments.
- **Cause:** A reused `ParsedCommand` keeps the arguments beyond those of its command.
- **Fix:** No key is prefetched for such a command.
- **Cost:** None.
- **Test:** `LedgerPrefetchTest.CommandWithoutArgumentsPrefetchesNoKeyOfAnEarlierPayload`.
