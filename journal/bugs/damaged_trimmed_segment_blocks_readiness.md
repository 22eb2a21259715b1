# Damage in a segment that the peers had trimmed blocked readiness

Found by a tester model. The replica stayed `recovering`.

Cause: only a peer's damaged copy counted as unavailable, not a trimmed one.

Fix: one rule for missing and damaged ranges: readiness waits only for what a peer's disk may still have.

Test: `DamageThatThePeersHaveTrimmedDoesNotBlockReadiness`.
