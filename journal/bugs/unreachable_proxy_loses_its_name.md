# `status` showed an unreachable proxy under its address, although a replica knew its name

- **Found by:** CI, under TSan: `test_paused_unlisted_proxy_stays_known_across_a_restart_of_all_replicas` got
  `KeyError: 'proxy-new'`.
- **Symptom:** A paused proxy that `cluster.toml` does not list appeared as `127.0.0.1:9400`, without a zone. `key` named it
  so too, and `reload proxy-new` did not find it. It was still listed, so `key` did not skip it.
- **Cause:** A replica lists a proxy from its first message on, and gets the name one round trip later. If it saves
  `settings-proxies` in between and stops within 500 ms, it restarts with only the address. The survey took the name from
  whichever replica answered first. In 110 runs under TSan and CPU load, two left such a file, and one of those lost the name.
- **Wrong guess:** That only `replica-0` had saved the proxy, and had not started yet. Three of 226 runs left such files, and
  all three showed the name.
- **Fix:** The survey uses the name and zone that any replica has recorded for an address that does not answer.
- **Cost:** None.
- **Test:** `test_paused_unlisted_proxy_has_the_name_that_only_one_replica_recorded`. It fails with the earlier code, with the
  same `KeyError`. The test that found the bug is unchanged.
