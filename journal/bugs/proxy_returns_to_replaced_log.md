# A proxy returned to a replaced log of the same generation

- **Found by:** an independent tester (a model), as a part of `replaced_log_returns_after_renewal`.
- **Symptom:** While the new log was unreachable, a revived majority of the old one answered the proxy's reads.
- **Cause:** `LogSelector` followed any majority.
- **Fix:** It refuses the logs that a discovery has shown to be replaced, and the proxy's status says so.
- **Cost:** A deliberate return to such a log needs a restart of the proxies.
- **Test:** `RevivedLogScenario.ProxyOfTheSuccessorRefusesTheReplacedLog`.
