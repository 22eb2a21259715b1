# An invalid listing with status 200 was not retried

Found by a tester model. `verify` and `restore` failed at once.

Cause: the body was parsed after the retry loop. Fix: each attempt checks it.

Test: `test_invalid_listing_with_status_200_is_retried`.

It was seen to fail on 0.2.0.
