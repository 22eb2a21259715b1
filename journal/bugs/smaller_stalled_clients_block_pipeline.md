# Many smaller stalled clients blocked a larger pipeline

- **Found by:** A tester model, on the fix of `stalled_client_evicts_active_pipeline`.
- **Symptom:** Beside 40 stalled clients with 2.5 MiB each, a pipeline with 48 MiB of replies got none in 75 s.
- **Cause:** Only connections that hold at least as much yield to a blocked one.
- **Fix:** Nobody has to yield. A connection that is still blocked after 10 s may from then on buffer as much as if it
  were alone, while half of `proxy.max_client_buffer_bytes` is free. One connection gets that exemption every 11 s, so
  one that never reads is the largest, and can be closed, by the time of the next.
- **Cost:** The first such pipeline of a connection waits for 10 s, and longer if several are blocked. Unread replies can
  take half of the limit instead of about a quarter.
- **Second fix:** If none has been blocked for 10 s, one that has been blocked for 1 s gets the exemption, so the first pipeline waits for about 2 s.
  `StalledClientsDelayTheFirstLongPipelineBriefly` fails without that. A second one within 11 s still waits
  (`KnownIssueStalledClientsDelayASecondLongPipelineThatIsNotRead`): until it reads, a client that will is identical to one that never
  does, and only the first may fill the memory.
- **By choice:** An exemption lasts as long as its connection. In a unit test, five exempt connections that sent pipelines
  at once passed half of the limit, so the proxy closed the smaller ones that had stalled for 10 s, as it does for any
  cause. Ending exemptions would instead let only one pipeline complete every 11 s.
- **Tried without success:** Closing smaller ones too, which closed healthy slow readers.
- **Tests:** `UnreadRepliesTest.SmallerStalledClientsNeitherBlockALargerPipelineNorAreClosed`, which was the expected
  failure, and `ExemptClientsThatNeverReadGetNoSmallerConnectionClosed`.
