# Two waits of a connected majority

## Two lost disks and a reboot

Five replicas are connected: A and B are confirmed, C has rebooted, and D and E are empty. Either nothing is lost, or C, D and E committed
a write while A and B were cut off, and C's disk was rolled back. All five hold the same files in both cases. Resuming would reuse the
write's position under the same `log_id`, and resuming under a new one would accept a loss without the operator. So the wait stays, and
`cidrel confirm-disk` ends it: `RebootBesideTwoLostDisksNeedsTheOperator` and `RebootBesideTwoCopiesNeedsTheOperator`.

Considered, not built: A and B could vouch for C if they had heard it after D and E were emptied. But the replaced processes of D and E
may still have run elsewhere, which the recovery protocol tolerates.

## A clean stop beside exactly f peers

C stops beside A and B, restarts, and reaches only D and E. If it voted there, a later rollback to that stop would be confirmed by the
tokens of A and B. To A, B and C, that equals a planned reboot. So one of the two cases must wait; `BUG_VOTE_BEFORE_REVOKE` in
`spec/shutdown_tokens.pml` shows the loss.

| Option | Result |
|---|---|
| Write no shutdown record | A planned reboot beside f absent replicas would need an operator. That is the commoner case |
| Let plain `confirm-disk` end the wait | Rejected. It states a fact about the past, and this needs one about the future |
| `confirm-disk --without-shutdown-peers` | Chosen. The risk ends once A or B has a disk mark of C's later records, from any replica |

`test_operator_ends_the_wait_for_a_shutdown_peer` covers it, with and without a reboot.
