# Five tests timed out in their setup on a slow disk

- **Found by:** A run of the process tests on a saturated machine.
- **Symptom:** In `test_earlier_id_loss.py`, the first trim did not come within 60 s. It usually takes under 3 s.
- **Cause:** With `log.retention_bytes=1`, each entry becomes an object of the archive. The trim waited for about 2,000 of them, which that
  disk stored at 36 a second. An earlier build took as long.
- **Fix:** The setup uses a limit of 4,000 bytes. The writes, the assertions and the timeouts are unchanged. Beside other builds, a test
  then took 9 to 21 s instead of 53 to 80 s.
- **Wrong guess:** A limit of 20,000 bytes. The history after the first segment has 10 to 13 KB, so nothing was trimmed.
