# A rebuild failed after a hold had reused an expired ID

Found by a tester model. With `dedup.retention_commands`, open holds reused expired IDs, and then every replica's state
files were damaged. The replay of the intact history did not yield the manifest's hash, so no replica executed.

**Cause.** A pinned record stores `superseded_position`, which depends on the floor of the batch that wrote it. The
history records neither the batches nor the changes of the window.

**Fix.** The field selects only between a reply and `TIMEOUT`, and only while it is above the floor. The table now keeps a
second hash without it, which is the state's hash from the first write of batch version 4. So an existing log has its old
hashes, and no record changes. The replay judges IDs by the manifest's window, and so finds every value above the floor.

**Cost.** Two more hashes for each change of such a hold. A checkpoint whose last write is from 0.1.0 or 0.2.0 still has
the old hash, which needs a value that nothing recorded; the first checkpoint after a new write ends that.

**Tests.** `test_state_is_rebuilt_after_a_hold_has_reused_an_expired_id`,
`RequestIdExpiryTest.RebuiltStateKnowsThatAHoldHasReusedAnId` and
`HashAfterAWriteOfAnEarlierReleaseCoversTheSupersededPosition`.

**Not built.** A list of the values in the manifest would grow with the open holds. Dropping the field would give
`TIMEOUT` to ordinary retries, because a release of the hold needs it to answer an old batch.
