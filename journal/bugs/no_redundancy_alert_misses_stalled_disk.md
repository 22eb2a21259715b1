# `CidrelNoRedundancy` missed a follower with a stalled disk

- **Found by:** A tester model, on 851bc79.
- **Symptom:** With one of three disks frozen, the alert stayed silent, and one more failure stopped the cluster.
- **Cause:** Such a replica is still normal and connected.
- **Fix:** The alert counts no replica that is over a second behind.
- **Cost:** It also fires for a replica that votes but executes too slowly for a minute.
- **Test:** The second case of `alerts_test.yml`. It fails with the earlier rule. Its lagging replica came from the first
  case, where it would now make the alert fire.
- **Rejected:** Counting `cidrel_ready`, which is also 0 for a voting replica that lacks old history.
