# The deduplication window

## Problem

A batch can be in the log twice. With a window counted from the tail, the first copy can find an ID
and the second miss it and debit again. Replicas also drop old IDs at different times, when they
happen to merge, and that must not show in any result.

## Design

- The threshold is a function of the batch's known position P alone: a list of changes, each of
  which applies to P after its own position and starts from the threshold there. Raising or removing
  the window therefore never brings an ID back. The list is a record of the state table, so
  rollback, checkpoints, hashes and transfer needed no code for it.
- "Too old" is not a rule of its own. The floor is the threshold of (tail - maximum age), the index
  may drop what is under the floor, and a batch is void exactly if its threshold is under the floor.
  Without a window both are 0, so nothing is ever void.
- The index learns a checkpoint's floor only when that checkpoint's runs are sealed. Told at commit,
  a merge could drop IDs from the runs of an earlier, still pending checkpoint, and a replay from
  that checkpoint would execute a retry.

## Holds

Two ways to pin a hold's ID were considered; only the second was built.

1. A pin record beside the hold's record: two records for each of 100 million holds.
2. The hold is the pin. Its key is the 16-byte hash of the request ID, and its value has the ID's
   reply and fingerprint in front of the ledger's bytes.

Closing a hold inserts its ID into the index again, at the closing position. That and the lookup
among the pins are skipped until a window is first set, so the default configuration pays for
neither.

## What I got wrong

I proved that a second copy has no effect, and a property test of 16,000 second copies across window
changes agreed. I had not asked what the second copy *replies*. The simulator found it: copy 1
executes ID x, the window passes, another command reuses x, and copy 2 finds that record and answers
`IDCONFLICT`, which promises no effect. The first fix answered `TIMEOUT` when the record was more
than a window after P.

That covered only an ID that copy 1 had *executed*. Copy 1 can also answer a retry from a record at
the very start of its window, and a reuse can follow two positions later, with a window of any size.
Three of 100,000 seeds showed it as descending positions on a connection. Distance cannot tell that
reuse from a concurrent first attempt, which must get its reply.

So a record that replaces an expired one now stores that one's position, and a write gets `TIMEOUT`
exactly if its batch would have seen the replaced record. The test is exact, and replaces the one by
distance. Replicas drop old records at different times, so the position is stored only if it is
above the floor, where every replica still has the record; under the floor no batch could see it
anyway. The flag is a bit of a varint that was there already, so other records did not grow.
