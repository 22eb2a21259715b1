# Client TLS

## Problem

With TLS, `peak` had a p50 of 17 to 61 ms, and even 100,000/s had a p50 of 3.5 ms and a p90 of 45 ms.
The target is a p50 within 15% of plaintext.

## Diagnosis

The 45 ms suggested a delayed acknowledgement, and the second guess was BBR's pacing. Both were wrong.
A repeat at 100,000/s showed a p50 of 21 ms at the clients, but 0.15 ms from parsing to commit in the
proxies, which were mostly idle. The generator's three workers were saturated. It did not look so,
because an iteration sent up to 16 commands and read at most 8 replies: a saturated worker kept its
schedule, and its replies waited unread. An iteration now sends 8 and reads 16, so saturation appears as
send lag and invalidates the run.

A worker handles 33,000 commands/s there, so a command cost it 30 us or more, against 18 us in plaintext.
OpenSSL keeps about 18 KB for a connection, spread over several allocations, and a connection is used
once in 66 ms. We infer that cache misses made the difference; the profile of that run caught only the
handshakes. The busiest proxy is about 80% busy in plaintext, so it can afford 2 us a command, not 10.

## Options

| Option | Result |
|---|---|
| Kernel TLS | This kernel lacks it, so it could not be tested |
| Tuning `SSL_read` and `SSL_write` (read-ahead, released buffers) | Read-ahead was on already. Not tried further, since no setting shrinks the state |
| A TLS 1.3 record layer of our own after OpenSSL's handshake (chosen) | 1.6 KB a connection instead of 18.8 KB. Its ciphers took 7.4% of a saturated proxy, 1.5 us a command |
| The same, with libsodium for AES-256-GCM records of up to 512 bytes (chosen) | See below |

The record layer keeps a key, a nonce and a sequence number for each direction, and sets the key of one
cipher context per thread for every record. The proxy and the generator share it. It is checked against
OpenSSL in both roles. Whatever it does not implement (TLS 1.2, CCM, a negotiated fragment length) stays
in OpenSSL.

Setting the key and encrypting one record, with warm caches:

| Bytes | OpenSSL 3.0 | libsodium 1.0.18 |
|---|---|---|
| 46 | 450 to 650 ns | 230 ns |
| 246 | 470 ns | 385 ns |
| 16,385 | 5.5 us | 9.5 us |

From this table we expected no visible gain from libsodium, and were wrong. Separate runs differ by more
than the effect, so a temporary build opened 20,000 connections of each kind and switched every 50 ms
(`proxy-event-loop.md` has the method):

| Within one run of `peak`, memory durability | p50 | Increase |
|---|---|---|
| Plaintext | 327 us | |
| Record layer with OpenSSL's cipher | 368 us | 12.5% |
| Record layer with libsodium's | 350 us | 7% |

Pairs of separate runs, plaintext and TLS: 307 and 315 us, 266 and 291 us, 266 and 348 us with OpenSSL's
cipher; 215 and 219 us with libsodium's, on a later build.

## What review added

- A key update costs three derivations, so a read full of them would stall the proxy. More than 8 in one
  read close the connection.
- A system configuration can enable kernel TLS, which would encrypt twice. The option is cleared.

## Fuzzing

Random bytes never pass a tag, so `tests/fuzz/tls_record_fuzzer.cc` encrypts the fuzzer's records with
code of its own. The record layer and an OpenSSL connection with the same secrets both receive them, and
must deliver the same plaintext and end in the same state. A second OpenSSL connection decrypts what the
layer sends. Each input has a real handshake, which limits a process to 130 to 500 inputs a second.

The final target ran 200,000 inputs under ASan and UBSan, and found no fault in the layer. Its earlier
forms stopped at these differences, none of which needed a change in the layer:

| Input | OpenSSL 3.0 | The layer |
|---|---|---|
| Padding that makes the inner plaintext longer than 2^14 + 1 bytes | Accepts it | Rejects it, as RFC 8446, section 5.4, requires |
| `user_canceled`, then `close_notify` at another level than warning | Reports a system error | Reports the end of input |
| A request for a key update, then further input | May answer during the read | Answers before its next data |

The target also allows four differences that were known beforehand. The layer limits the key updates in
one read; it does not parse session tickets; and it counts neither empty records nor `user_canceled` alerts.

Eight bugs were seeded into the layer, one at a time. The first check of the output compared its bytes with
OpenSSL's, unless OpenSSL had written during a read. That looked stricter than decrypting them, and it missed a
layer that never answers a requested key update. The peer now reports each key update that it receives. Six
of the bugs fail on the corpus, and the other two (no limit on padding, a key update that does not end its
record) failed within 2,000 inputs from an empty corpus, the second after a dictionary entry was added for it.

## Handshakes

They end before the warm-up, and never were in the measurement. They take 10 s for 20,000 connections
here, because this machine's OpenSSL configuration prefers P-384, which OpenSSL 3.0 computes with generic
code. The proxy follows the system's choice of groups.

## On another quiet host

Pairs of 5 s runs at `peak`, plaintext first, on two commits that differ in no TLS code:

| Commit | `memory`, TLS against plaintext | `disk` |
|---|---|---|
| `48cfdc1` | +18, +19, +37% | 0, -2 (both runs invalid), +6% |
| `6576172` | +6, +13, +14% | 0, +3, +18% |

So the cost is 20 to 90 us, around the target of 15% with `memory` and mostly within it with `disk`.
