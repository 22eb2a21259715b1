# One batch that updated a large value exceeded the memory limit

Found by a tester model. With a state machine of its own, 1,000 pipelined updates of one value of 128 KiB took each
replica to 890 MiB with a limit of 512, and `NOSPACE` outlasted them.

**Cause.** The bound on speculation applies between entries. Within one, each mutation appended the old and the new value
to the undo and redo logs, whose buffers kept their capacity. Their sizes also had only 32 bits.

**Fix.** Above 8 MiB, the logs are compacted to one mutation for each key, and larger buffers are freed after the entry.

**Test.** `LargeEntryTest.RepeatedUpdatesOfLargeValuesHaveBoundedUndoAndRedoLogs`.

**Still open.** An entry that changes many different large values holds about four copies of them. A bound needs each
command to declare its mutations, so that proxies can split batches; that was not built.
