# `BLOCK` through a learner returned up to 90 ms late

- **Found by:** An independent tester (a model).
- **Symptom:** In an idle cluster, a proxy whose zone has only a learner returned an entry 46 to 87 ms after its commit.
- **Cause:** The proxy polled the learner until it had the entry. A learner gets only entries that a voter has indexed
  and flushed.
- **Fix:** If the learner lacks up to 8 entries that end a `BLOCK`, a voter supplies them.
- **Cost:** At low write rates those entries cross zones twice. At higher rates the feed keeps the learner's delay.
- **Wrong guess:** That the learner's idle requests, every 50 ms, were the whole cause. With 10 ms, a simulated learner
  still lacked an entry after 25 ms, because the voters index lazily.
- **Test:** `test_voter_supplies_the_entry_that_ends_a_block`.
