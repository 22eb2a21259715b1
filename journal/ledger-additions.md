# Account rules, counters, expiry and export

The ledger could not express a card authorization: no currency, credit limit, freeze or velocity limit. The example
expired about 100 holds/s through PostgreSQL, while the peak opens 58,000. Old logs had to keep their replies and hashes.

All figures are from a 32-core virtual machine at a load of 20 to 40. Executor times are the thread's CPU time for the
median batch of 256 commands, with 2 million accounts.

## Formats

| Question | Choice | Rejected without being built |
|---|---|---|
| `EXPIRESAT` on `HOLD`, `SINCE` | The byte of flags also marks later options, whose values follow it | A presence byte changes every old encoding, so retries would conflict. A second opcode for each command doubles the parser's cases |
| Three new statuses | Stored as their names, 15 to 18 more bytes in a declined reply | Extensions own every code after `exceeds_hold`. A second range of codes needs a second list in each state machine |
| Counters | A new key space | Keys of up to 128 bytes are accounts, and longer ones belong to extensions |
| Attributes | A 35-byte record only while one is set, or `held` exceeds the balance | A second record costs a cache miss in every debit |

A 16-byte account keeps unsigned arithmetic. Release 0.2.0 could wrap a balance by capturing an extension's pinned value,
and signed arithmetic would change that log's later replies.

After the same 5 million old commands, d516d04b and 6e1e850b have the same state hash and the same 129,554,496 bytes.
The lowest of six runs, in ns:

| | First credit | Debit | Transfer | Hold | Capture | Transaction of 2 | Balance |
|---|---|---|---|---|---|---|---|
| Before | 217 | 230 | 293 | 297 | 491 | 779 | 97 |
| After | 235 | 250 | 316 | 337 | 520 | 806 | 96 |

So the goal of no additional time is missed by 20 to 40 ns a write, about 1% of a core at 300,000/s. Two guesses at the
cause were wrong: a fixed-size path for decoding, and passing accounts by reference with inlined stores, gained nothing.

## Due holds

`DUEHOLDS` needs an order, and the state is a hash table. A tree stored in its records would rewrite a node for each
hold, in the undo log, the hash and the checkpoint. Instead each such hold has one more record, from (tick, position) to
its ID, and the table keeps those keys in B-trees that no file or hash includes. Rollback and loading go through the same
`apply()`, so they need no code. There are 16 trees, by hash, so that the parts of a parallel load join without a merge.

Among 5 million holds, in ns for each hold, from two runs:

| | Authorization | `DUEHOLDS` | `EXPIRE` | Capture of a random hold |
|---|---|---|---|---|
| Prefetching the account | 1,244, 1,496 | 85, 86 | 751, 736 | 2,076, 2,317 |
| Also the due record | 1,237, 1,382 | 84, 85 | 569, 579 | 1,848, 2,059 |

A capture probably spends the rest on the tree's dependent cache misses. Erasing keys lazily would take them off that path.

`expire-holds` pipelines a round's `EXPIRE` commands with the next `DUEHOLDS`, and sizes the round from the rate, since
1,000 releases would occupy the execution thread for 0.6 ms. `benchmarks/ledger/measure_ledger.py expiry 1 22000000
100000`, on tmpfs and before that prefetch, released 119,700 holds/s (its default limit) in each run:

| Other commands' p50/p99 in us | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Alone | 215/3,768 | 128/12,190 | 101/11,403 |
| Beside expiry | 236/2,851 | 141/14,811 | 118/14,549 |

The generator fell behind in runs 2 and 3, so these p99 figures mostly show the machine's other work.

## SINCE

The decision uses the threshold of the batch's known position, which is equal for all copies of a batch. A restore that
lacks IDs stores its last position in the manifest. An earlier release stored no position for such a loss, so that
cluster counts every position that the proxy knew as affected, until its next restore.

One more case was found by reading. A cancel that is deferred twice travels in batches with different thresholds. If
`SINCE` lies between them, the last may answer `FORGOTTEN` while a delayed copy of an earlier one cancels the ID. That
cancellation is true, but `FORGOTTEN` promises no effect, so since b4e7f3c3 the proxy answers `TIMEOUT` there.

## Export

A restore verifies and copies every run of request IDs, about a terabyte for a day. An export needs only the table, so it
replays into an executor whose index is emptied after each batch. `measure_ledger.py export` took 8.5 s for 16 million
accounts and 43.9 s for 100 million, on one thread. The goal was 300 s, so it stays serial.
