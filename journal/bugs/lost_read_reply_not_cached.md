# A pipelined read ran after its connection's later writes

`customer --fault kill-leader` on an overloaded host reported "connection order": a write was at a position 113,000 below
that of an earlier reply on its connection.

## Cause

A miss in the cache of read replies proves that a read is new only if the cache is complete from the batch's known position.
A resubmission has the lowest known position of all its commands. So a read could get `TIMEOUT` at its *first* execution,
which was not cached, while the writes behind it took effect. If a view change lost that result, and a later batch had a
higher known position, the miss counted as proof, and the read ran again.

The lost reply is now cached like any other. This was found by reading, and the run's history was gone, so it is not
certain that this was the cause of that report.

## Why no test found it

The simulator never filled the cache of 8 MiB. A quarter of its seeds now have 1 KiB. That alone did not find the bug in
500 seeds, since it also needs displaced streams and many connections on one proxy. With those, and a leader that restarts
after losing its replies, 1 of 64 random configurations gave the same report, and passed with the fix. The scenario of that
shape passed 30 seeds without the fix, so the unit test is the guard.

## A related answer

A deferred `REQUEST.CANCEL ... SINCE` could get `FORGOTTEN`, while a delayed resubmission with a lower known position then
cancelled the ID. Letting each command keep its lowest known position would pass old positions from batch to batch until they
are void. So the proxy answers `TIMEOUT` instead. `spec/deferral.pml` has both rules.

The simulator then found a second effect of `FORGOTTEN`. The cancel counted as settled, so its pipeline went on. It left no
record, and a later copy was answered with a write that followed those commands. Like `NOSPACE`, it now settles nothing.
