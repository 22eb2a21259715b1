# Objects that expire out of order give ERR (open)

Found by a tester model. Uploads run in parallel, so a lifecycle rule can delete a later range before an earlier one. A
read in that gap gets `ERR ... missing from the archive` in place of `TRIMMED`, and `verify` fails, until the earlier
objects expire too.

It is open. Once an object is gone, nothing tells its expiry from its loss, and `TRIMMED` for every gap would let
consumers skip lost entries that are promised an `ERR`. Limiting that to the oldest 64 objects has the same fault for a
small archive. Uploading in order would end the parallel uploads. I implemented none of these.

`ObjectThatExpiresBeforeAnEarlierOneIsTrimmed` shows it as an expected failure.
