# Zone relays lose the large replies of pipelined reads

- **Found by:** An independent tester (a model).
- **Symptom:** With `ordering = "deadline"` and zone relays, 9 to 56% of pipelined reads with replies of 256 KB got
  `TIMEOUT`, without a fault.
- **Cause:** `ProxyTable::queue_result` omits large results from a group of over 960 KiB, so the proxy submits those
  batches again. By their second execution, `ReadReplyCache` has evicted the first replies.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueZoneRelaysLoseLargeRepliesOfPipelinedReads`.
