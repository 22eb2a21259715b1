# One answer without a name decided a suspension

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** One old voter with a hung disk kept the other two serving a replaced log. And a suspension for a clone did not end when members of
  release 0.4.0 answered again.
- **Cause:** Both kinds of replica answer a discovery without a name. [The suspension](old_voters_serve_after_each_restart.md) took one such answer for all
  members before it began, and for none afterwards. Its own write of `membership.successor` made the hung replica stall.
- **Fix:** Each such answer counts as one member, within its discovery.
- **Test:** `UnnamedAnswerCountsAsOneMember`.
