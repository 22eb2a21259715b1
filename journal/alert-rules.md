# Alert rules

**Replica lag.** The first rule was "the highest commit position minus this replica's exceeds 1
million". It passed the test against a real Prometheus, and was wrong: targets are scraped at
different moments, so at 300,000 writes/s and a 10 s interval healthy replicas appear up to 3 million
apart. No constant suits every rate. The rule now compares a replica with the cluster's position two
minutes earlier, which needs no threshold.

**Redundancy.** A dead replica exports nothing, so the first rule counted the replicas seen in the last
7 days. It stayed silent with 2 of 5 when Prometheus had never scraped the others. Each replica now
exports the cluster's size.

**No alert on the fast-path share.** With `ordering = "auto"` a share of zero can be the best choice,
and there is nothing for an operator to do about it. Latency has the alert.

**Testing that a query returns data.** An alert's expression is empty while all is well, so an empty
result cannot be told from a misspelled metric. Every rule has the form `query OP constant`, and the
test evaluates `query` alone against a running cluster.
