# A wider `validate_command` stops the old program's replicas in a rolling upgrade

- **Found by:** An independent tester (a model).
- **Symptom:** A command that only the new program accepts committed, and both old followers exited with `cannot
  decode`.
- **Cause:** No fingerprint covers the validation, and neither program can evaluate the other's.
- **Fix:** None in the code. An old replica must stop, since it cannot execute the command, and a new proxy cannot tell
  which commands those are. The manual now requires a stop of all nodes, or a new command.
- **Why no check can refuse it:** A rebuild must be able to roll, and a wider validation must not. Both have the same declarations, another checksum of
  the executable and the operator's `compatible_programs`. Comparing verdicts on sample commands would catch only the rules that the samples hit.
- **Test:** The expected failure `KnownIssueWiderValidationChangesNoFingerprint`.
