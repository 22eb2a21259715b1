# A change made the intact disks of absent voters incomplete

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Four of five voters with their original disks committed nothing, because two had been down during `member
  add`.
- **Cause:** A voter without tokens in the seal always recovered.
- **Fix:** A voter whose disk is complete takes the seal's tokens over, unless another disk has issued them since. That
  is safe because no recovery now ends with a seal; `seal.pml` with `ABSENCE` checks it.
- **Cost:** A recovery waits for a pending seal to commit or to be dropped.
- **Test:** `AbsentVoterScenario.*`.
- **Wrong guesses:** The model first accepted a recovery that ends with a seal, because it let any unconfirmed disk lack
  votes.
