# A new optional argument made old entries unreadable

- **Found by:** A tester model, on 851bc79.
- **Symptom:** After a custom state machine's command had gained `[MEMO bytes]`, the cluster served, but a retry got
  `IDCONFLICT` and `LOG.READ` of an old entry got `TIMEOUT`.
- **Cause:** The canonical form has a byte for each absent optional argument, and nothing refused the change.
- **Fix:** The `settings` file records the argument types of each opcode, and a replica refuses to start with others. It
  names the opcode and both lists. A directory without that record, after an upgrade or a restore, takes the first
  program's.
- **Cost:** A changed command needs a new opcode and name.
- **Test:** `FoundingRecordTest.RefusesAProgramThatEncodesAnOpcodeDifferently`. It fails without the comparison.
- **Rejected:** Omitting the byte. Existing fingerprints include it, so retries of logged writes would conflict.
