# `expire-holds` stopped at ordinary faults, and logged request IDs

- **Found by:** An independent tester (a model).
- **Symptom:** It died of `SIGPIPE` behind HAProxy, exited at a connection limit and when started in an outage, called
  an old IP address for good, and quoted hold IDs in its warnings. By reading, it also ignored a `--rate` below 64, and
  repeated useless entries for a hold that cannot be released.
- **Cause:** It used the retry policy and the errors of the benchmark's client, which resolves names once.
- **Fix:** It has its own policy. After every proxy has failed, it reads its files, resolves the names and connects
  again. Only a wrong clock, another cluster at every address, and a refusal by all proxies before its first complete
  round end it. Errors quote no command. A hold that stays due after its `LEDGER.EXPIRE` is skipped for ten minutes.
- **Cost:** A silent address delays each survey by 4 s.
- **Test:** `tests/cluster/test_expire_holds.py`. A changed DNS record and a stuck hold have no test there.
