# `status` listed a proxy behind address translation twice

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** The second row was unreachable for good, so a script that waits for all nodes never ended.
- **Cause:** The fix of `reload_takes_firewall_reject_for_down` kept every address that a replica hears from and that
  refuses TCP.
- **Fix:** A proxy's announcement ends with its instance ID. An address with the ID of a listed node that has answered
  is that node.
- **Cost:** None.
- **Test:** `test_translated_proxy.py`. It fails with the earlier code.
- **Tried without success:** Nothing.
