# Client passwords and TLS

## Passwords

Argon2id takes tens of milliseconds, so one hash for each of 20,000 connections would take many
minutes, and any hash on the proxy's thread would stall commits. A fast hash in the configuration
file, as in Redis, would make a leaked file easy to attack.

Chosen: Argon2id in the file, computed on a background thread, and a salted BLAKE2b of the password
in memory once it has matched. All waiting logins of that user are then checked against it. 10,000
connections authenticated in 0.28 s, the one slow hash and the Python client included
(`benchmarks/proxy/measure_connections.py`, on a busy machine).

Wrong passwords take the slow path, and user names take turns there, so guesses at one name cannot
starve another's first login. The cache at first allowed guesses at the price of a new connection
([the fix](bugs/cached_password_bypasses_slow_hash.md)).

While a check runs, the command stays unparsed in the connection's input, and is simply parsed again
afterwards. That avoided a second code path for `HELLO ... AUTH` and for pipelined commands.

## TLS

Handshakes run on their own thread. They took 2.2 to 2.7 ms of CPU each with a P-256 certificate,
far more than expected. The profile showed generic big-number code: the test machine's OpenSSL
configuration prefers P-384 for the key exchange. The proxy follows the system's policy, so this was
left alone. On the proxy's thread, each would have been a stall of that length.

On an established connection, at 19,000/s over 1,250 connections of one proxy, user-space code rose
from 16% to 38% of the thread's samples. The latency comparison was useless on the busy machine: p50
was 746 and 471 us in plaintext, and 532 and 1,786 us with TLS. To repeat it, run
`cidrel bench --profile peak` with and without `--set proxy.tls_certificate_file=CRT
--set proxy.tls_key_file=KEY --tls-ca CRT`. Kernel TLS was not tried.

## Switches that remove a guard

A node refuses three exposures beyond loopback: clients without a login, clients without TLS, and an `http://` archive. Each
would work without any symptom, so a warning would not be noticed. A private network, a tunnel or a service mesh can make
each one safe, which a node cannot detect. So each has a switch of its own: `proxy.allow_unauthenticated_clients`,
`proxy.allow_plaintext_clients` and `log.allow_plaintext_archive`. The last came in 0.4.0, since an archive exposes the same
log as a client connection does. The second saves the cost in [client-tls.md](client-tls.md); the others were not measured.
