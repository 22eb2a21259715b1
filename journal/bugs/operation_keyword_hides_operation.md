# An operation's keyword could hide another operation

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** The parser took the next operation's name, or the command's own option, for an option of the operation
  before it.
- **Cause:** The check of declarations compared only a command's own keywords with its operations.
- **Fix:** Such a declaration is refused at the start.
- **Test:** Two cases of `DeclarationTest.RefusesWhatTheParserCannotServe`.
