# Duplicate writes made an idle proxy refuse another client's pipeline

- **Found by:** A tester model, as a regression of [the limit on queue delay](overload_outlasts_its_cause.md).
- **Symptom:** One client sent 8 writes twice in one pipeline every 500 ms. Another client's pipelines of 2,000 writes
  then got `OVERLOADED` for 9% of them, and for 0.7% in a later run. With distinct IDs, or with 0.2.0, none did.
- **Cause:** `Batcher::note_write` counted a duplicate as redundant however briefly it waited, even in the batch of its
  original. After a second of such samples, `QueueDelayLimiter` set 20 ms for every connection, although no queue existed.
- **Fix:** A duplicate counts only if a shorter queue could have prevented it. It must have waited for 20 ms beyond two
  commits, and must not [continue a pipeline](pipeline_with_duplicates_refuses_itself.md).
- **Cost:** Retries after less than 20 ms cause no limit until the queue is that long. The limit is never lower anyway.
- **Tests:** `RetryStormScenario.*CauseNoRefusalOfOtherClients`. Without the fix, a quarter of the writes are refused.
