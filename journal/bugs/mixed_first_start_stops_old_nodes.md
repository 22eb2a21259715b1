# Founders of two releases take the higher versions

- **Found by:** An independent tester (a model).
- **Symptom:** The older nodes of the still empty cluster exit with `start a newer one`.
- **Cause:** Each founder proposes the highest versions of its own binary.
- **Fix:** Open. Founders agree before any announcement, and an announcement of release 0.4.0 does not say what its
  sender supports.
- **Cost:** None.
- **Test:** `test_founders_of_two_releases_take_the_lower_versions`, an expected failure.
