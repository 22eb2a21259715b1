# A shutdown record confirmed a rolled-back disk across a seal

- **Found by:** an independent tester (a model), on real processes. Release 0.4.0 does not have this bug.
- **Symptom:** One disk was rolled back to its clean stop. A peer that was still in the old generation confirmed it by its token. The disk
  entered the next generation as confirmed, and an acknowledged debit was lost without notice.
- **Cause:** An absent voter took the seal's boot ID over if it was confirmed and lacked the seal, since a leader's confirmation brings
  the seal. A shutdown record needs no leader, and an entry into a generation does not revoke it.
- **Fix:** A start that finds a record after a reboot writes `membership.rebooted`. Until the next reboot, that disk takes no boot ID over.
- **Cost:** After such a reboot, a voter that misses a change enters unconfirmed.
- **Test:** `ShutdownRecordConfirmsNoRollbackAcrossASeal`; `BUG_RECORD_GIVES_BOOT_ID` in `seal.pml`.
- **Rejected:** A peer that holds a seal replaces its tokens. It was built first, but a peer of release 0.4.0 would not, and gating
  the rule by the cluster version cost every absent voter of an unfinalized cluster its confirmation.
