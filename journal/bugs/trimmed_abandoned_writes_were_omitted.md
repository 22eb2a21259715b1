# `abandoned/` omitted trimmed writes without saying so

- **Found by:** two independent testers (models).
- **Symptom:** With an archive and a retention limit, the file had 558 of 3,000 abandoned writes, under a name with the whole range.
- **Cause:** The saver read only the local history, and skipped what that lacked.
- **Fix:** It reads the rest from the archive of the checkpoint's log. Each range that it cannot read becomes a line of the file.
- **Cost:** A longer file. An outage of the archive does not delay the replica, since the entries stay there.
- **Test:** `TrimmedWriteScenario`.
