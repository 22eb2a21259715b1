# A node whose file listed no running member found none

- **Found by:** An independent tester (a model).
- **Symptom:** After a move, a restarted proxy or an emptied replica served nothing. Neither did a proxy that was cut
  off during the move, although its file had the new tables.
- **Cause:** Only the node asked, and only the replicas of the file as last loaded. The members could not send to it: a
  datagram needs the proxy's session or the replica's slot.
- **Fix:** Discovery also reads the present file. `MembershipPusher` offers the Membership over TCP to silent members,
  and to the proxies that this process has heard in the last 10 minutes. Only a node that no member has agreed with
  accepts it.
- **Cost:** One call to each silent node in 2 s. A proxy that was down for longer still needs a current file.
- **Test:** `test_members_find_a_replica_whose_file_lists_no_running_member`.
- **Open:** The offers to proxies [never worked](proxy_rejects_member_offers.md).
- **Rejected:** Offers to every proxy of the file. A test clone with the original's tables could capture a proxy that
  starts during an outage.
