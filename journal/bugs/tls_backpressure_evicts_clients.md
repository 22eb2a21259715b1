# Paused TLS connections reach a small buffer limit

Found by a tester model. [The related entry](partial_tls_records_exceed_buffer_limit.md) has the cause, which is a cost of its fix.
