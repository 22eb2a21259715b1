# A late proxy in a higher view accepts a rollback (open)

- **Found by:** A tester model, in [the proxy's check of new leaders](proxy_that_saw_write_misses_rollback.md).
- **Symptom:** The proxy logged no `commits_lost`. After further view changes, it denied a write that it had acknowledged.
- **Cause:** It takes the leader of a lower view for a deposed one. Once the views catch up, the log has passed its index.
- **Tried without success:** Nothing. Fresh replies of a majority from a lower view could count as proof of the loss.
- **Test:** `OldDiskScenario.KnownIssueLateProxyInAHigherViewAcceptsARollback`.
