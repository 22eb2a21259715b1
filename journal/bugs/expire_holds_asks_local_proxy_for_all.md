# `expire-holds --config` took the local proxy for every proxy

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** With `client_address = "0.0.0.0:7400"` in each table, every connection reached the tool's own host. That proxy shares a wrong
  clock, so it would confirm it in the name of all. On a host without a proxy, nothing expired.
- **Cause:** The tool connected to the address on which a proxy listens.
- **Fix:** For a wildcard, it and `bench` use the host of the proxy's `address`.
- **Regression:** A tester (a model) had `0.0.0.0` beside an IPv6 `address`, where that host does not listen. The first repair kept the wildcard
  for such a proxy (`test_ipv4_wildcard_of_an_ipv6_node_is_reached_on_its_own_host`), which restored the bug for remote ones: the local proxy
  answered for one at `2001:db8::1`. The wildcard now stays only if the `address` is local. Otherwise the file names no usable host, and the tool
  exits with an error that asks for `--address`. `test_ipv4_wildcard_of_a_remote_ipv6_node_is_refused` fails without that.
- **Rejected:** To count such proxies as silent. The tool would use the earliest clock that it reaches, which is still its own host's.
- **Test:** `test_local_proxy_does_not_answer_for_the_wildcard_of_another_host`, which fails without the fix.
