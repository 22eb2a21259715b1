# Many smaller stalled clients block a larger pipeline (open)

- **Found by:** A tester model, on the fix of `stalled_client_evicts_active_pipeline`.
- **Symptom:** Beside 40 stalled clients with 2.5 MiB each, a pipeline with 48 MiB of replies got none in 75 s.
- **Cause:** Only connections that hold at least as much yield to a blocked one.
- **Tried without success:** Closing smaller ones too, which closed healthy slow readers. Telling those apart needs the
  socket's unacknowledged bytes (`SIOCOUTQ`), for which there was no time.
- **Test:** `UnreadRepliesTest.KnownIssueSmallerStalledClientsBlockALargerPipeline` expects the failure.
