# A sole voter with a damaged `membership` stopped its proxies

- **Found by:** An independent tester (a model).
- **Symptom:** It resumed with lower versions, and its running proxies committed nothing.
- **Cause:** It accepted only cluster version 2 from a proxy, and only before its log had shown that version.
- **Fix:** A replica of generation 0 that started without stored versions accepts any higher ones from a proxy.
  Later, a second file, `membership.versions`, made the proxy unnecessary.
- **Cost:** One more flush at the founding. Disks that 0.4.0 has replaced have neither file.
- **Test:** `test_proxy_supplies_the_versions_of_a_sole_voter_with_a_damaged_membership`. It fails without the fix, and so
  does `test_versions_outlast_the_damage_of_every_membership`.
