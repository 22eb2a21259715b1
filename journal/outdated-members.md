# Voters whose list of members is outdated

## Problem

Two wrong answers were known without a test. In both, voters serve a log that other machines have continued or replaced, and reach none
of those machines.

## A rolled-back sole voter

Its disk returns, across a reboot, to a time when the later voters were its learners.

| Option | Result |
|---|---|
| Resume, since a learner must never stop commits | The earlier choice. The same funds can be spent twice |
| With two or more learners, wait for one that has a log and knows no later generation | The second choice. That one [may have missed the change](bugs/sole_voter_trusts_learner_that_missed_change.md) |
| With two or more learners, wait for all of them | Chosen. A single learner cannot have become a voter without a further member |

The cost is a wait after a reboot while any learner is down. `confirm-disk` ends it.

The first version compared only the lists. An independent tester (a model) let a later voter with a damaged file, or an emptied one of release
0.4.0, repeat the founder's own list. A later view in any answer now prolongs the wait, and an answer of 0.4.0 does not end it:
`test_later_voter_with_a_damaged_list_does_not_vouch_for_a_sole_voter`.

## A cut-off region whose successor has other machines

| The old voters | Now |
|---|---|
| Get a file with the new tables | A serving voter asks those too. It had asked only its silent members |
| Are still members of the new log | Its voters announce themselves. If most have unknown names or IDs, and two members miss two discoveries, the old voters are [suspended](bugs/old_voters_serve_after_each_restart.md) |
| Were removed | The members [keep reporting to their addresses](bugs/removed_voters_never_hear_of_successor.md), with the same outcome |
| See only known members, which have moved after the takeover | The takeover has [recorded its addresses](bugs/moved_successor_stops_no_old_voter.md), with the same outcome |
| See only known members, which had moved before it | They serve on |

Joining the announced log was rejected: if it is a clone after all, the original's writes would be abandoned. A suspension ends when the members answer. It
needs a clone that has replaced most of its voters and still addresses the original, during an outage of two of the original's members.

Two cases have identical evidence and need opposite answers. In both, the standby's addresses are silent, and members with its names, IDs
and disks announce a takeover from other addresses.

1. The standby has moved, and has then taken over. The old voters must stop.
2. The standby is stopped, and a clone of its disks rehearses the takeover. The old voters must serve.

The operator runs the same commands on the same files in both.

`test_old_voters_stop_for_a_successor_that_has_moved_before_its_takeover` is the expected failure.

## Two accepted losses of one log

The log that has not been serving stops. If both have, the one with the lower epoch and `log_id` stops after 1.5 s. The other stops after
10 s if the first still serves, since the first may have no address for it. Nothing records which decision of the operator was the later one.
