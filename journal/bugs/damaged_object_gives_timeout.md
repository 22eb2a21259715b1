# A damaged archived block gave TIMEOUT

Found by a tester model. A sequential reader that reached a damaged block got `TIMEOUT` forever, not `ERR`.

Cause: a failed download kept its reservation of the blocks. The second attempt took that for another loader's, and
reported success.

Fix: a failure releases the reservation.

Test: `ReadThatCannotWaitReportsADamagedBlockOfAListedObject`.
