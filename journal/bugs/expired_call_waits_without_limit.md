# A call whose deadline had passed waited without limit

- **Found by:** A developer model, from a hung test.
- **Symptom:** `RpcTest.ServesAdministrativeCallsWhileEveryBulkThreadIsBlocked` hung for 14 minutes under
  ThreadSanitizer on a loaded host, in a call with a timeout of 30 ms.
- **Cause:** The deadline passed before the call's coroutine had started. Closing its unopened socket cancelled nothing,
  so the wait for the cancellation connected and waited for the response. Release 0.2.0 has the same code.
- **Fix:** A cancelled call does not start.
- **Cost:** None.
- **Test:** `RpcTest.CallWhoseTimeoutHasPassedSendsNothing`. It fails with the earlier code.
- **Tried without success:** Nothing.
