# `expire` never released a hold whose request ID `accept-loss` had given up

- **Found by:** A review of the fix of `expire_releases_fresh_hold`.
- **Symptom:** After `accept-loss` had given up a block of IDs, `expire` released 363 of 600 old holds, and printed
  `hold_not_found` for the others. Retries of the 600 `LEDGER.HOLD` commands raised the held amount to 838, of which
  238 belonged to no hold.
- **Cause:** A pinned value has a copy of its request's record, but without a deduplication window only the index was
  searched. So `REQUEST.GET` gave null, and a retry replaced the open hold.
- **Fix:** One rule in the executor, and no change to the example, which exists only in Python: an ID that the index
  lacks is looked up among the pinned values. Batches of earlier releases execute as before.
- **Cost:** One prefetched lookup in the state table for each new write, as already with a window. Not measured.
- **Test:** Both tests of `test_lost_hold_ids.py`. They fail with the earlier code.
- **Tried without success:** Answering from the pinned value while the index reads the ID from disk. The reserved
  outcomes were never claimed, and five scenarios stalled. Such a command is now deferred, also with a window.
- **Rejected:** Letting `expire` release an ID without a record. A retry would still have held the amount twice.
