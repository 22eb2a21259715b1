# Reads of trimmed positions stalled after two replicas became unreachable

- **Found by:** A tester model suspected it, and the fixing model confirmed it.
- **Symptom:** 12 clients read trimmed positions while two of five replicas were paused or cut off. Reads took 4.2 to 4.5 s,
  and got `TIMEOUT` if the proxy had to relay. One client alone waited 1.5 s at most.
- **Cause:** `TRIMMED` needs a denial from every live replica, so each read called the unreachable ones. Those calls
  occupied all 16 fetch threads for 4 s, and no other read could start.
- **Fix:** One rule: while another source is responsive, an unresponsive replica gets no further call as long as one is
  running. If it answers probes, it gets another once the running ones are overdue. An abandoned call now also marks its
  replica as unresponsive when it becomes overdue.
- **Cost:** After a partition heals, `TRIMMED` can wait about 1 s for the next call.
- **Tests:** `CallsToUnreachableReplicasDoNotOccupyEveryThread` and
  `TrimmedReadsThatWaitForSilentReplicasDelayNoOtherRead`. Both fail with the earlier code.
- **Tried without success:** Allowing another call after every overdue one. A read then waited for a replica whose denial
  it no longer needed.
