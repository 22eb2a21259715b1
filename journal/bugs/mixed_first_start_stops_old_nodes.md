# Founders of two releases took the higher versions

- **Found by:** An independent tester (a model).
- **Symptom:** The older nodes of the still empty cluster exited with `start a newer one`.
- **Cause:** Each founder proposed the highest versions of its own binary.
- **Fix:** An announcement ends with the versions that its sender supports; without them, it comes from 0.4.0. A founder
  admits a member's messages only after its announcement, and proposes the lowest versions, unless it has adopted some
  already.
- **Cost:** One round trip and one heartbeat at the founding, and 8 bytes in each announcement.
- **Limit:** A proxy that is older than every founder still exits.
- **Test:** `test_founders_of_two_releases_take_the_lower_versions`, a former expected failure, and
  `FounderHearsAMemberOnlyOnceItKnowsItsVersions`. The simulator's hosts do not use this handshake.
