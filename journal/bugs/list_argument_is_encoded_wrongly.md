# A list in an operation committed other bytes than the client sent

- **Found by:** An independent tester (a model).
- **Symptom:** `0123456789abcdef` was logged with two other first bytes. A list with a keyword made the replicas drop
  the batch, or aborted the proxy.
- **Cause:** The parser built an operation's list in the buffer into which it then encoded the operation, and parsed
  every option as a single word.
- **Fix:** One function parses every kind of argument, with separate buffers. `check_declarations` refuses at the start
  what the parser cannot serve, such as nested operations or a list that is not last.
- **Cost:** A program with such a declaration no longer starts.
- **Wrong guess:** Refusing a repeated keyword. An existing test declares one, and the parser can serve it: the second
  occurrence fills the second option.
- **Test:** `DeclarationTest.*`, of which one checks 50,000 random declarations.
