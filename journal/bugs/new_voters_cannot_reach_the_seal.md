# New voters could be unable to fetch their seal

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** `set-voters` accepted learners that reached only one previous voter. If that one misses the seal, nobody
  can enter.
- **Cause:** The command checked only the links among the new voters and the proxies.
- **Fix:** They must also reach a majority of the previous voters.
- **Cost:** One more round of probes.
- **Test:** `test_new_voters_must_reach_a_majority_of_the_previous_ones`.
