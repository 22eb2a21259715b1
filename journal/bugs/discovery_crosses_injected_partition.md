# A node learned of membership changes through an injected partition

- **Found by:** An independent tester (a model).
- **Symptom:** A node that `cidrel fault partition` had isolated adopted later generations, so fault tests of members
  had no complete cut.
- **Cause:** Discovery calls the members through an `RpcClient` of its own, and only `ReplicaDirectory::call` asked the
  `FaultInjector`.
- **Fix:** Discovery skips each replica whose call the fault plan would make time out. At a start, it reads the plan
  from the fault file.
- **Cost:** None without `enable_faults`. A shorter injected delay is not applied to discovery.
- **Test:** `test_discovery_does_not_cross_an_injected_partition`. It fails with release 0.4.0.
