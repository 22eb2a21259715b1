# A `SINCE` from before a restore cancelled a committed write

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** A client had seen position 1001 of a log that was restored to position 1. Its debit committed at 2 and
  expired, and `REQUEST.CANCEL` with `SINCE 1001` answered `cancelled`.
- **Cause:** The command is byte for byte that of a client that saw position 1001 of the new log, and the executor trusted it.
- **Fix:** The index keeps `dedup.max_batch_age_commands` expired records for delayed batches, and every replica finds the same
  ones. Such a record disproves the `SINCE`, so the reply is `FORGOTTEN`, with the record's position. That needs no branch point, so
  it also covers a renewal and a new format. It applies to batches with [`has_exact_since`](../exact-since.md).
- **Why only half of those records count:** A later copy of the batch must not cancel an ID after `FORGOTTEN`. So the range depends
  on the batch's known position alone, and a cancel that the other half has overtaken gets `TIMEOUT`. A change of the setting between
  two copies moves that range.
- **Cost:** That `TIMEOUT`. A client that reuses an expired ID on purpose gets `FORGOTTEN` for it until its new write commits.
- **Rejected:** Counting every `SINCE` after a branch point as that point. A restore does not know how long the lost log was,
  so every absent ID would get `FORGOTTEN` for good, which is the bug `upgraded_id_loss_forgets_every_later_id`. A `log_id` in the
  command helps only the clients that could send `SINCE 0` instead.
- **Still open:** The replaced log was longer than the write's position by over half of the setting, 10 million by default. Once the
  record is dropped, two cases have the same state and command, and need opposite answers: an ID that committed, with a `SINCE` of the
  old log, and an ID that was never sent, with the same number from the new log. That holds only while nothing records the end of the
  lost log, and the history is not searched.
- **Not tried:** A search of the retained history. Replicas trim it differently, so it cannot decide whether a cancel commits.
- **Tests:** `test_since_of_a_replaced_log_cancels_no_committed_write`, which was the expected failure, and in `ExactSinceTest`
  `SinceAfterAnExpiredUseOfTheIdSettlesNothing`, `DeferredCancelFindsAnExpiredUseOnDisk` and `NoCopyOfABatchCancelsAfterForgotten`.
  All fail without the fix. `KnownIssueSinceFarAfterAnExpiredUseCancelsTheId` shows the rest.

## A failed attempt: the known end of the replaced log

The restore stored its source's end as `id_loss_position`, so every `SINCE` up to there got `FORGOTTEN`. It also added that end to the origin hash, since
replicas with different ends would commit different cancels. On real processes, a log of 3,082 writes was restored to position 81, with a batch age of 1,000:

| Source | Without the change | With it |
|---|---|---|
| A backup at 3,082, with `--position 81` | `cancelled` | `FORGOTTEN`, also for an unsent ID with a `SINCE` of the new log |
| A backup at 81 | `cancelled` | `cancelled` |
| One backup at each of 81, 82 and 3,082 for the three replicas | `cancelled` | The cluster does not start |

It was not kept. The third row breaks restores that work today. An entry of the first leader could agree on one end, but that
needs a new kind of entry and a new manifest version, and helps only in the first row. A source that has the writes needs to give none up, so the second row is the usual loss. There, and after `accept-loss`,
the end was only on the lost disks. The same backup and command result if the lost log ended at 81, where an unsent ID must be cancelled.
