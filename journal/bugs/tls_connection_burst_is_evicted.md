# About 1,350 of 3,000 slow, simultaneous TLS handshakes are closed

Found by a tester model. [The related entry](tls_handshakes_exceed_buffer_limit.md) has the cause, which is a documented cost of its fix.
