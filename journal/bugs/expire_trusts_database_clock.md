# A step of the database's clock made `expire` release new holds

- **Found by:** A tester model, on [an earlier fix](expire_trusts_proxy_clock.md).
- **Symptom:** After PostgreSQL's clock stepped forward by an hour, `expire 900` released a hold that was seconds old.
- **Cause:** Both ages were measured against that clock.
- **Fix:** The proxy's time is compared with the clock of the host of `expire`, so the conditions share no clock.
- **Cost:** The protection needs `expire` and the database on different hosts.
- **Test:** `test_expiry_ignores_a_step_of_the_database_clock`, which fails with the earlier code.
