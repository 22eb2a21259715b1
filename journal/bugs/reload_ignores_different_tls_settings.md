# `reload` succeeded while a proxy's file lacked a TLS setting

- **Found by:** A tester model, on bdd580a.
- **Symptom:** The operator's file required client certificates and the proxy's did not. `reload` exited with 0, and
  clients without one still wrote.
- **Cause:** TLS settings were in neither list that `reload` compares.
- **Fix:** It compares whether a certificate and a client CA are set. Their paths may differ between hosts, so they are
  not compared, and neither is their content.
- **Cost:** Proxies with different TLS settings must be reloaded by name, each with its own file.
- **Test:** `test_secret_files.py::test_reload_fails_if_a_proxy_lacks_a_tls_setting`. It fails with the earlier code.
- **Tried without success:** Nothing.
