# A new voter took its own takeover for a renewal

- **Found by:** a developer (a model), in a rerun of a tester's script.
- **Symptom:** After a plain `accept-loss --voters`, the last of the new voters stopped as diverged.
- **Cause:** The new log served a moment before its Membership had the new epoch. A discovery in that moment saw a
  serving descendant in the same epoch.
- **Fix:** A log reports that it serves only once its Membership has its epoch, and a descendant with a later view's
  epoch never stops a member.
- **Cost:** None known.
- **Test:** `ReplicaMembershipSelectorTest.WaitsForASuccessorWhoseMembershipLacksItsEpoch`.
