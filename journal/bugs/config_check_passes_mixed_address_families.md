# `config check` passed IPv4 and IPv6 nodes in one cluster

- **Found by:** A tester model, on ce4c524.
- **Symptom:** The one replica with an IPv6 address never joined.
- **Cause:** A node resolves its peers only in its own family, and the check compared no families.
- **Fix:** It refuses mixed literals, and names a node of each family. Host names are not resolved.
- **Cost:** None.
- **Test:** `AddressFamiliesTest.NodeAddressesNeedOneFamily` and `test_config_check_of_a_replica`. Both fail without the
  comparison.
- **Tried without success:** Nothing.
