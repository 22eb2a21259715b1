# Powered-off hosts and secondary addresses

## One send buffer for all peers

Datagrams that wait for ARP count against the sending socket, with up to 212,992 bytes for each neighbor. With the
default `net.core.wmem_max`, two powered-off followers filled the buffer. At 5,000 commands/s the other three replicas
had a median of 0.6 to 1.0 s, and the kernel refused 75,000 to 99,000 sends in 20 s.

| Option | Outcome |
|---|---|
| A second socket for silent peers | Not built. On the same port it receives a share of the traffic. On another, firewalls drop it and replicas learn a wrong address of the proxy |
| A fixed rate limit for silent peers | Not built. It starves a replica that can only receive, and slows the end of every partition |
| A limit only while over a quarter of the buffer is in use | Chosen. It costs one `getsockopt` per socket and millisecond while a peer is silent, and a comparison otherwise |

## The source address

A replica with a host name binds the wildcard address, so the kernel chose the primary address, and a stateful firewall
dropped every reply. It now sends with `IP_PKTINFO` from the name's address, as a numeric address always did. Binding that
address instead would break names that change or that resolve to a NAT. Replying from the address that was called would
not help two replicas whose firewalls drop each other's first datagram.

Proxies keep the route's address. They often have a second network for clients, and replicas answer to the source.
