# systemd restarted a removed member every second

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** It loaded its data, sent under a slot that may have a new owner, and exited, until someone disabled its
  service.
- **Cause:** It exited with 1, like any failure.
- **Fix:** It exits with 4, which the unit lists in `RestartPreventExitStatus`.
- **Test:** `test_removal_is_audited_with_the_members_and_ends_the_restarts`. It fails without the fix. No systemd was
  run.
