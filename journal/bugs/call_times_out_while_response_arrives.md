# A call timed out while its response was arriving

- **Found by:** A model, by reading, and then with a follower's catch-up through a shaped link.
- **Symptom:** At 10 Mbit/s, a follower received 91 MB for about 38 MB of log. At 4 Mbit/s it gave up the log for a checkpoint,
  and had copied a sixth of its gap after 75 s.
- **Cause:** A call had 4 s and 16 round trips in all. Eight pages of 1.6 MiB share the link, so most were discarded and read again.
- **Fix:** The first call that times out while bytes arrive still fails, so that a faster peer is tried. For the next two minutes,
  calls to that address continue while each timeout brings 16 KiB, for up to 32 timeouts. A stopping node extends no call.
- **Gain:** The run at 4 Mbit/s now ends after 57 s, in one run. About half of its bytes are still those of pages that the stream has
  requested from a second peer.
- **Cost:** A caller that returns to a slow peer can wait two minutes for it.
- **Wrong guess:** That proxies need this too. A tester (a model) showed that their abandoned `LOG.READ` fetches then occupied all
  workers and the link, so they extend no call.
- **Test:** `RpcTest.RepeatedCallReceivesAResponseThatTakesLongerThanItsTimeout`, and `ProxyExtendsNoCallOverASlowLink`.
