# Objects that expired out of position order gave ERR

Found by a tester model. Uploads run in parallel, so a lifecycle rule could delete a later range before an earlier one. A
read in that gap got `ERR ... missing from the archive` in place of `TRIMMED`, and `verify` failed.

**Cause.** Only positions before the oldest object counted as expired, but an object could overtake up to 63 others.

**Fix.** With `log.archive_expires`, an upload starts only once all but the previous one have finished. An expiry by age
can then leave a gap only directly after the oldest object, and that gap counts as expired, unless position 1 is still
there. `TRIMMED` for every gap would let consumers skip lost entries that are promised an `ERR`.

**Cost.** Two upload connections instead of eight with that setting; not measured. A loss directly after the oldest
object now looks like an expiry, as a loss of the oldest one already did.

**Replaced.** S3 deletes out of age order, so this still gave `ERR`. Now [every gap counts as expired](../archive-declarations.md),
and the upload limit and its test are gone.

**Tests.** `ObjectThatExpiresBeforeAnEarlierOneIsTrimmed` and `ExpiringObjectsOvertakeAFailedUploadByAtMostOne`. Both
fail with the earlier code.
