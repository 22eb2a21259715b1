# Peers that drop calls delayed a state transfer by 24 s

- **Found by:** The simulator, in seeds 3669, 5725 and 6065 on 0679f60.
- **Symptom:** A connected majority committed nothing for 20 s. It needed a replica whose missing log the other two had
  trimmed, while the heartbeats of two cut-off replicas still arrived.
- **Cause:** `LogStream` counted a page as unavailable only after two rounds in which each cut-off peer's call had timed
  out: four timeouts of 4 s. The transfer then did not know of those timeouts, and called the same peers first.
- **Fix:** One timeout suffices if every responsive holder has answered that it lacks the page. The transfer asks the
  stream's unresponsive peers last. This extends the rule of
  [one_way_cut_replica_stalls_catch_up](one_way_cut_replica_stalls_catch_up.md); no peer is excluded.
- **Cost:** A replica may fetch a checkpoint although a peer that missed one call has the log. The remaining outage is
  one call timeout, 4.4 s in seed 6065.
- **Test:** The three seeds pass. [A later fix](transfer_waits_for_call_timeouts.md) shortened the outage, and has the scenario.
- **Not chosen:** Starting the transfer at the first overdue read, after 200 ms. A busy disk on the only holder would
  then cost a transfer of the whole state.
  A shorter timeout for handshakes was not built either. Timeouts decide whether a transfer may leave a gap in the history, and a
  lost SYN or a queue of 1 s would cause false ones.
