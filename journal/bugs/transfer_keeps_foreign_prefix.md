# A state transfer kept another log's prefix

Found by a tester model. A disk from before a new `format`, without `wal/`, adopted the cluster's checkpoint and served
its own old entries.

**Cause.** The transfer compared only the newest local entry, and succeeded if no peer had that position. An equal entry
also hid an earlier difference.

**Fix.** The transfer compares the branches, which need no entry, and the request hash at the newest local position,
which covers the whole prefix. A prefix of 0.2.0 has neither, so its manifest's `log_id` must be the cluster's or a
predecessor's. The replica stops otherwise. After the adoption, the chain of request hashes checks the prefix again. A
prefix of 0.1.0 that every peer has trimmed still cannot be compared.

**Tests.** `RequestHashChainTest.TransferFindsADifferenceBehindEqualEntriesAndBranches` and
`TransferRefusesAnUntaggedPrefixThatThePeersHaveTrimmed`.
