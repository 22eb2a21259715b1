# With nine members, a send overran an array on the stack

- **Found by:** An independent tester (a model).
- **Symptom:** `send_failed` with `Bad address`, and no announcement for the eighth and later destinations.
- **Cause:** `UdpSocket::send_datagrams` had one header for each of `kMaxReplicas` voters, but `DatagramSender` joins
  the equal frames of up to `kMaxMembers` members.
- **Fix:** The array has `kMaxMembers` elements, and the count is asserted. The `asan` preset defines
  `_GLIBCXX_ASSERTIONS`, since ASan does not see an overrun within an object.
- **Cost:** 1.5 KiB more of uninitialized stack.
- **Test:** `UdpSocketTest.OneSendReachesEveryMember`.
