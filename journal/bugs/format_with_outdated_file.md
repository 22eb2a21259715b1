# `format` with the founder's file passed in a grown cluster

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The file listed one replica, which was down, so nothing showed that the cluster served.
- **Fix:** `format` asks the file's proxies too, and refuses if one is ready. Without a running node, the files equal those of a new cluster.
- **Test:** `test_format_refuses_while_a_proxy_reaches_the_grown_cluster`.
