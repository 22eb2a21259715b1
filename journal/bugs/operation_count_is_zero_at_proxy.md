# `validate_command` saw an operation count of 0 at the proxy

- **Found by:** A tester model, on 851bc79.
- **Symptom:** A command that a custom state machine refuses by its count made its batch time out, or aborted the proxy.
- **Cause:** Only decoding counted the operations, and the proxy validates after parsing.
- **Fix:** Both paths count with the same function. An operation of kind `kWrite` still takes a request ID, since logs
  store that encoding; `command.h` now says so.
- **Cost:** The proxy decodes a command's operations once more.
- **Test:** `OperationCountTest`. It fails with the earlier code.
- **Tried without success:** Nothing.
