# Isolating slow dependencies and clients

Each case was a shared queue or a blocking call without a deadline.

**Logins.** With 300 clients retrying an outdated password, the correct one waited for 300 slow hashes, timed out, and
joined the end of the queue again. Attempts are now grouped by name and password, and the groups are served
round-robin. Refusing a whole group with one hash, or caching the refusal, was rejected: the hash is what limits the
rate at which those clients reconnect, each with a TLS handshake. Hundreds of different wrong passwords for one name
still delayed that name's first login ([the fix](bugs/distinct_wrong_passwords_starve_login.md)).

**DNS.** Datagrams used the last resolved address, but each new TCP connection resolved the name again. With a silent
name server and a resolver timeout of 30 s, a running proxy's first `LOG.READ` had no answer after 60 s. Calls now use
the last resolved address too. `getaddrinfo` cannot be interrupted, so lookups run concurrently on detached threads,
and the caller has a deadline. Asio's resolver was no option: it has one thread, which its destructor joins. The same
sequential lookups had delayed reloads and shutdowns. The S3 client still resolves on its own threads.

**Idle connections.** A firewall that forgot a connection cost the next call its whole timeout. Keep-alive probes would
need a shorter interval than an unknown firewall's timeout, and cannot cover a failover. A connection is now reused
only within 2 s, and is replaced if the peer's kernel has not acknowledged the request in 250 ms. A timeout on the
response would have repeated every slow call. The first version read the time of the last acknowledgment, and failed
its test: with a drop in one direction, the server's retransmissions keep that time current.

**Bulk calls.** All bulk methods shared 8 threads and one queue, so a catch-up's page could wait behind the `LOG.READ`
calls of every proxy. This was found in the code, not under load. Each method now has its own pool.

**MTU.** `datagram_bytes = 8900` on an MTU of 8,896 made the kernel refuse every full datagram, at each resend too. IP
fragmentation would lose segmentation offload. Reading each route in advance would miss later changes. So a refused
send makes the sender read that route's MTU, and counts as one loss. Until then the cost is one branch for each flush.
The size applies to all of the sender's peers, because replicas share encrypted datagrams. A link that drops large
packets without an ICMP error is not detected; that would need probes.
