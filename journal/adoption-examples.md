# Statements, expiry and the card service

A statement needed a scan of the whole log, and nothing released an abandoned hold. Both are now an example on
PostgreSQL. The replicas keep no index by account, and no result depends on a clock.

## The projection

- **Exactly once.** A compare-and-set of the cursor commits with the rows. Holding a row lock during the blocking
  `LOG.READ` would also work, but keeps a transaction open while the log is idle. A kill at a random time seldom hits
  a transaction, so the test locks a table, waits until the follower blocks inside a batch, and kills it then.
- **Holds have versions.** A capture's entry does not name the payer, and a transaction's reply has no balances, so the
  projection tracks holds itself. With a row for each amount, foreign keys undo a rewind's entries in one `DELETE`.
- **A changed `log_id` stops the follower.** An automatic rewind would empty the statements when the follower is pointed
  at the wrong cluster. The rewind compares entries with their times, because clients that send lost writes again can
  give them the same positions.
- **The release's ID** is not `expire:` plus the hold's ID. That can pass 255 bytes, and with
  `dedup.retention_commands` a hold's ID can be used again.

## Stock clients

| Library | With default settings |
|---|---|
| redis-py, Redigo, Jedis 4.4.8 | A killed proxy is an error, and the retry loop moves to the next |
| node-redis 4.5.1 | It reconnects to the dead proxy and queues the command. One test run took 14 s instead of 5, which matches the example's attempt timeout of 10 s. Balances were exact |

Debian 12 has no Redis client for Java. The Java service was tested on Jedis compiled from its source.

The audit's model of `LEDGER.TRANSACTION`, `LEDGER.ADJUSTHOLD` and `KEEP`, written from the command reference alone,
agreed with every result. One guess was wrong: the proxy accepts `TO`, `KEEP` and `MEMO` in any order in a capture.
It logs them in canonical order, which the projection relies on and a test now checks.
