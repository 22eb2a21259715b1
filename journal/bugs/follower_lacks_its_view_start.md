# A follower that stopped at once could not detect a reuse of its view

- **Found by:** `test_holder_of_a_lost_write_stops_and_keeps_it`, in 9 of 16 runs of one build and about 1 of 40 of another.
- **Symptom:** After a wrongly confirmed disk, the holder of the lost write followed the reused view for 100 ms and diverged. The
  majority's commands then timed out.
- **Cause:** A restarted replica [compares the start of its view](../rollback-verification.md#a-replica-that-returns-in-a-reused-view) with
  its peers'. The leader sent that start only in answer to a follower's first heartbeat, and a leader that hands over during its
  shutdown exits 4 ms after it follows. Without a start there was no comparison, so the holder reported its position to the proxy, whose
  batches then named a position that the log lacked. A holder with a checkpoint took over instead.
- **Wrong guess:** That the holder's acknowledgement confused the leader, or that the [leadership rules](../peer-health.md#saturation-is-no-fault-of-the-leader) were at fault.
- **Fix:** A new leader multicasts its view history, and repeats it for each heartbeat that lacks it. A follower installs the view
  only together with that history.
- **Second bug:** With the start known, a holder whose lost write preceded its view began a recovery, which waited for the leader's
  log to grow. It now also stops if its commit point is after the first log of the other instance.
- **Not chosen:** Withholding a restarted follower's indexes and position until a sync has verified its log. It would not stop the
  takeover.
- **Cost:** None on the commit path. A lost history delays a follower by one heartbeat interval, 4 ms in a view change.
- **Left:** A replica that enters a view by a [vote after a gap](../gap-votes.md) still gets the start a round trip later.
- **Test:** `HolderThatHadJustEnteredAReusedViewDoesNotResumeInIt`, which fails with the earlier code. The process test also failed, in 1
  of 10 loaded runs, when stalls had put the holder in a later view: the majority then rightly adopts its log. It now raises the
  majority's view first.
