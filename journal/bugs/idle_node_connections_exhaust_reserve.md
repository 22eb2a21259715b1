# Idle connections on the node port used up the reserved descriptors

Found by a tester model. With 150 such connections, a proxy at its client limit failed `LOG.READ`, `reload` and its own
refusals.

**Cause.** The node port kept 256 unauthenticated connections without a timeout, and a proxy reserves 128 descriptors.

**Fix.** A proxy keeps 32, any node at most a sixteenth of its open-file limit, and a handshake has 10 s. The metrics
port already kept only 32.

**Test.** `test_idle_node_connections_leave_the_reserved_descriptors`. It fails with the program of a204583.
