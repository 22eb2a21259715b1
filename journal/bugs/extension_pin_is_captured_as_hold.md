# A client's note in a ledger extension was captured as a hold

- **Found by:** An independent tester (a model).
- **Symptom:** `LEDGER.CAPTURE note 100` moved the funds of another client's hold.
- **Cause:** `find_hold` inferred the kind of a pinned value from its bytes.
- **Fix:** From cluster version 3 on, a proxy puts `kExtensionMarker` before each write of an extension. What such a
  write pins has a mark in its record, and `find_base_pinned`, which the ledger uses, skips it.
- **Cost:** One byte for each such write. Values that were pinned before `upgrade finalize` stay ambiguous.
- **Rejected:** A batch attribute or a control entry. The history has neither, so a restore could not tell which rule
  applied to a write. See [the versions](../exact-since.md).
- **Still open:** An earlier write left the same record for an extension's value as for a hold: the value, a reply and a fingerprint, but no
  opcode. One must be captured and the other not. Only the history could tell them apart, and it may be trimmed.
- **Tests:** `MarkedExtensionPinTest.*`, with the expected failure `KnownIssueValuePinnedBeforeTheUpgradeStaysCapturable`.
