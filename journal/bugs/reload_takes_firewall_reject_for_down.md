# `reload` took a firewall's reject for a stopped node

- **Found by:** A tester model, on bdd580a.
- **Symptom:** With TCP to a proxy's node port rejected, `reload` printed `down` and exited with 0, and a removed user
  kept writing. `status`, `reload` and `key` omitted such a proxy altogether if it was unlisted.
- **Cause:** `ECONNREFUSED` counted as proof that the process had stopped.
- **Fix:** One rule in the survey that the three commands share, for proxies and replicas: a node that refuses has
  stopped only if no other node has received from it for 2 s. If one has, `reload` and `key` survey again after 3 s, and
  then fail. A node that refuses TCP and also reaches no other node still cannot be told from a stopped one; see
  `proxy_that_missed_reload_keeps_user`.
- **Cost:** `reload` and `key` take 3 s longer just after a node has stopped. `status` lists a killed unlisted proxy for
  2 s.
- **Test:** `test_rejecting_firewall.py`. It is skipped without nftables or network namespaces.
