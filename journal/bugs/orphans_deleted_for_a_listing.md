# A returning replica deleted its orphans because its peers had listed the entries

- **Found by:** The fixing model, by reading.
- **Symptom:** After an `accept-loss` from a disk without history, the replicas counted the archived prefix as trimmed.
  A returning replica followed them, and deleted the last intact copy of a damaged object. Shown by a unit test only.
- **Cause:** The repair gave a range up before it tried the orphans.
- **Fix:** With an archive, it adopts provable orphans first. Their trim then compares the objects.
- **Cost:** A copy of those orphans. Each is deleted once it is adopted.
- **Not changed:** A transfer of a replica that has a log still deletes orphans that the peers have trimmed, to make
  room.
- **Test:** `OrphansAreNotGivenUpForAListing`.
