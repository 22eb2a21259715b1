# A takeover deleted history that only the old voters kept

- **Found by:** An independent tester (a model).
- **Symptom:** The standby had a retention limit, and the old voters had none. On their return they deleted the 15,000
  entries that the standby had trimmed.
- **Cause:** The discard turns the history into orphans. Without an archive, the repair followed the peers' trim before
  it tried them, and the trim deleted them.
- **Fix:** A replica with a higher limit than its peers adopts its orphans first. It fetches the rest of the gap before
  it gives up, since only that proves them. A member that has yet to search its orphans counts as a possible holder.
- **Test:** `OrphansOutlastTheTrimOfPeersWithALowerLimit`.
