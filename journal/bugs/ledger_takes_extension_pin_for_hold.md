# The ledger took an extension's pinned value for a hold

- **Found by:** A tester model, on 851bc79.
- **Symptom:** `LEDGER.CAPTURE` of such an ID credited 10^9 from nothing, and `LEDGER.GETHOLD` of a value of 4 bytes
  aborted two of three replicas.
- **Cause:** Holds and other pinned values have the same names, and no tag.
- **Fix:** A value is a hold only if it has a hold's size, and its account has at least its amount on hold. So no value
  creates money or breaks `0 <= held <= balance`. A value that spells such an amount and account in the ledger's binary
  format still counts as a hold; the manual gives a prefix that excludes this. Commands of earlier releases skip the
  check of the amount, in the write-ahead log and in a replay of the history.
- **Cost:** `LEDGER.GETHOLD` also reads the account.
- **Test:** `ExtensionPinTest`. `PinnedValueOfAnExtensionIsNoHold` fails with the earlier code.
- **Second fix:** `apply_extension_write` and `apply_extension_read` get a state that adds and strips that prefix, and
  hides holds (`ExtensionStateTest`). A program that overrides `apply_write` keeps its stored values and state hashes.
- **Rejected:** A tag in the pinned record. It changes state hashes, and existing values would still need this check.
