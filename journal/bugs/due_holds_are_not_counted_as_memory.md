# The index of due holds was not counted as memory

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** `state_memory_bytes` and the state's share omitted it.
- **Cause:** Both measured only the arena, and the B-trees are on the heap.
- **Fix:** Both add an estimate of 32 bytes for each key.
- **Test:** `IndexOfDueHoldsCountsAsMemory`.
