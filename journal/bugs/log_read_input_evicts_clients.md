# Input behind blocked reads caused evictions

Found by a tester model. [The related entry](blocked_read_ignores_tls_half_close.md) has the cause, the fix and the test.
