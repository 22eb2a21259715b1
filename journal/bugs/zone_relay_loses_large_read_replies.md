# Zone relays lost the large replies of pipelined reads

- **Found by:** An independent tester (a model).
- **Symptom:** With `ordering = "deadline"` and zone relays, 9 to 56% of pipelined reads with replies of 256 KB got
  `TIMEOUT`, without a fault.
- **Cause:** `ProxyTable::queue_result` omits large results from a group of over 960 KiB, so the proxy submitted those
  batches again. By their second execution, `ReadReplyCache` had evicted the first replies.
- **Fix:** A batch whose reads may return 15 KiB or more, a 64th of that limit, goes to no relay.
- **Cost:** Such a batch takes the packets of a direct submission. A proxy of 0.4.0 keeps the bug.
- **Test:** `ZoneRelayBypassScenario.PipelinedReadsGetTheirLargeReplies`.
- **Wrong guess:** That the expected size would do. After small pages, the first large ones still went to a relay.
