# A full survivor kept `accept-loss` from finishing

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Two empty replicas never caught up, and no status named the full disk.
- **Cause:** An empty replica takes only a recent checkpoint, and never falls back to the log.
- **Fix:** Open; none was tried. It is in `docs/known-issues.md`, and has no test.
