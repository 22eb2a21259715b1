# Duplicate writes make an idle proxy refuse another client's pipeline (open)

- **Found by:** A tester model, as a regression of [the limit on queue delay](overload_outlasts_its_cause.md).
- **Symptom:** One client sent 8 writes twice in one pipeline every 500 ms. Another client's pipelines of 2,000 writes
  then got `OVERLOADED` for 9% of them, and for 0.7% in a later run. With distinct IDs, or with 0.2.0, none did.
- **Cause:** `Batcher::note_write` counts a duplicate as redundant however briefly it waited, even in the batch of its
  original. After a second of such samples, `QueueDelayLimiter` sets 20 ms for every connection, although no queue exists.
- **Why it is open:** It was found too late, and no fix was tried. The proposal is to count a write only if it or its
  first attempt has waited for 20 ms.
- **Test:** `RetryStormScenario.KnownIssueDuplicatesOnAnIdleProxyCauseRefusalsOfOtherClients` is an expected failure. It
  first runs the same load without duplicates.
