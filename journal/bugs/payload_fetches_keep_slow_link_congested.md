# Repeated payload fetches keep a slow link congested

- **Found by:** An independent tester (a model).
- **Symptom:** With 5 Mbit/s into the other zones, nothing committed for the 60 s after one burst of 2 MiB. The leader
  sent about 1 GB meanwhile.
- **Cause:** By reading: `PayloadFetcher::send_due_requests` repeats a request within about 100 ms, whatever the round
  trip, and every repetition is answered in full. The full queue then drops [the same
  end](batch_larger_than_link_buffer_stops_cluster.md) of each answer.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssuePayloadFetchesKeepASlowLinkCongested`. Its links have 3 Mbit/s, because one
  of eight seeds recovered at 5 Mbit/s.
