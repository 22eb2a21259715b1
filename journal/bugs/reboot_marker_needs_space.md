# A full disk kept a rebooted replica from starting

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After a clean stop in a bare majority and a reboot, a replica with no free space and no `membership.reserve` exited.
- **Cause:** It could not write `membership.rebooted`.
- **Fix:** Only the existence of that file matters, so it is then created empty.
- **Test:** `ReplicaWithAFullDiskAndNoReserveStartsAfterItsReboot` failed without the fix.
