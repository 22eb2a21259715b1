# Nodes of 0.2.0 were reported as 0.1.0

- **Found by:** A review of bdd580a, by reading.
- **Symptom:** Any sender of datagram version 1 was named as release 0.1.0.
- **Cause:** Both releases send that version.
- **Fix:** The receiver decrypts the datagram, and names the release by its first message.
- **Cost:** None.
- **Test:** `SessionTableTest.NamesTheReleaseOfAnOldSender`.
- **Tried without success:** Taking every authentic datagram for 0.2.0 misnamed a real replica of 0.1.0, which derives
  the same keys between replicas.
- **Checked later:** The test has a proxy of 0.1.0 again, whose datagram does not decrypt. It fails without either rule.
