# The tools took a vanished mount for an expiry

- **Found by:** A tester (a model) suspected it, and a unit test confirmed it.
- **Symptom:** With `log.archive_expires`, `verify` passed if the directory disappeared while it ran.
- **Cause:** A missing directory has an empty listing.
- **Fix:** Before the tools report a gap as trimmed, they check the cluster's directory.
- **Cost:** None.
- **Test:** `ToolsDoNotTakeAVanishedMountForAnExpiry`.
