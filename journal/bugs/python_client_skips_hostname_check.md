# The Python client accepted a certificate of another host

- **Found by:** A tester model, on bdd580a.
- **Symptom:** Over `rediss://` it sent its password to a proxy whose trusted certificate named another host.
- **Cause:** redis-py 4 checks no host name by default. By reading, neither does Jedis 4.
- **Fix:** Both clients turn the check on. The Java change compiles and passes its tests without TLS; it was not run
  with TLS.
- **Cost:** A certificate must name the host in the URL.
- **Test:** `test_secret_files.py::test_python_client_checks_the_host_name`. It fails with the earlier code.
- **Tried without success:** Nothing.
