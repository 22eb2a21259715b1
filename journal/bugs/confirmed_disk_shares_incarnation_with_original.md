# A moved volume that `confirm-disk` confirmed shared its incarnation with its original

- **Found by:** an independent tester (a model), on real processes. One variant is also in release 0.4.0.
- **Symptom:** A volume moved by a snapshot while one peer was down. After a `member add`, the original machine voted, and an acknowledged debit was lost.
- **Cause:** `confirm-disk` skipped the registration, so nothing told the two disks apart.
- **Fix:** It takes a new incarnation, which the f answering peers record. Any later registration or recovery asks one of them.
- **Cost:** One more round trip and two flushes before the confirmation.
- **Test:** `DiskThatTheOperatorConfirmsTakesANewIncarnation`.
- **Regressions:** A tester found two. The command waited for a peer with a shutdown record, which records no incarnation, so a restarting peer is
  not awaited (`ConfirmationDoesNotWaitForAPeerWithAShutdownRecord`). And the new incarnation voided the disk's name in a pending seal
  (`VoterThatIsConfirmedWhileItsSealIsPendingKeepsItsDisk`).
- **Not changed:** A disk with a shutdown record takes none.
- **Model:** `reboots.pml` asserts that every later registration learns of that incarnation, which `BUG_CONFIRM_WITHOUT_RECORDERS` breaks.
