# A takeover during the standby's backfill turned trimmed entries into lost ones

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** `LOG.READ 1` changed from `TRIMMED` to `ERR`, and backups failed. Once, a gap on one unlimited replica gave `ERR` too.
- **Cause:** Only the repair learned of the peers' trim, after the transfer, and the old voters forget it at their discard. A gap after
  the first segment counted as lost although the peers had trimmed it.
- **Fix:** A transfer into an empty history stores its source's trim before the checkpoint. A replica reports no loss to a proxy for a
  gap that its peers have trimmed.
- **Wrong guess:** That [storing the trim](removed_founders_turn_trim_into_loss.md) in the repair sufficed. The tester's script still failed in one of three runs.
- **Cost:** One more call in each round of such a transfer.
- **Tests:** `TrimIsStoredBeforeTheTransferredCheckpoint` and `GapThatThePeersHaveTrimmedIsNoLoss`. Both fail without the fix.
