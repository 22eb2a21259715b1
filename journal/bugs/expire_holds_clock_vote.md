# One proxy could decide the clock vote of `expire-holds`

- **Found by:** An independent tester (a model), on this round's fixes.
- **Symptom:** With a tie, it released holds a week early. With two of three proxies down, the third one's skew ended
  it.
- **Cause:** The majority counted only the proxies that answered, and a tie ignored those that contradicted.
- **Fix:** A contradicting proxy is ignored only if a majority of all listed ones agrees with the local clock. Otherwise
  the earliest clock counts. Only such a majority ends the process, and only before one has confirmed the clock. With
  `--once`, a tie among those that answer does.
- **Cost:** A slow proxy delays expiry while no majority answers.
- **Test:** `test_tied_vote_uses_the_earliest_clock`, `test_skewed_proxy_that_answers_alone_does_not_end_it`.
