# Voters whose list of members is outdated

## Problem

Two wrong answers were known without a test. In both, voters serve a log that other machines have continued or replaced, and reach none
of those machines.

## A rolled-back sole voter

Its disk returns, across a reboot, to a time when the later voters were its learners.

| Option | Result |
|---|---|
| Resume, since a learner must never stop commits | The earlier choice. The same funds can be spent twice |
| Wait for every learner | Exact, but one dead learner would need an operator at each reboot. Not built |
| With two or more learners, wait for one that has a log and knows no later generation | Chosen. A single learner cannot have become a voter without a further member |

The cost is a wait after a reboot while all learners are down. `confirm-disk` ends it.

The first version compared only the lists. An independent tester (a model) let a later voter with a damaged file, or an emptied one of release
0.4.0, repeat the founder's own list. A later view in any answer now prolongs the wait, and an answer of 0.4.0 does not end it:
`test_later_voter_with_a_damaged_list_does_not_vouch_for_a_sole_voter`.

Two cases still have identical evidence. In the first, learner B is down, and the voter reboots beside learner A; it must resume. In the
second, A missed the change that made it a voter, the voter and B committed writes, B is down, and the voter's disk is rolled back. The
voter's disk and A's answer are the same. That is `test_rolled_back_sole_voter_distrusts_a_learner_that_missed_the_change`.

## A cut-off region whose successor has other machines

| The old voters | Now |
|---|---|
| Get a file with the new tables | A serving voter asks those too. It had asked only its silent members |
| Are still members of the new log | Its voters announce themselves. If most have unknown names, and two members have been silent for 3 s, the old voters stop |
| Were removed, or the same names have moved | They serve on |

Joining the announced log was rejected: if it is a clone after all, the original's writes would be abandoned. A stop costs a restart. It
needs a clone that has replaced most of its voters and still addresses the original, during an outage of two of the original's members.

Removed voters receive nothing, exactly as when their standby is down, and then they must serve. That is
`test_removed_old_voters_stop_without_any_address_of_their_successor`. Moved members send what a clone of a stopped standby sends, which must
not stop the original. Remembering removed members would need a stored field that release 0.4.0 lacks, and a clone would inherit it.

## Two accepted losses of one log

The log that has not been serving stops. If both have, the one with the lower epoch and `log_id` stops after 1.5 s. The other stops after
10 s if the first still serves, since the first may have no address for it. Nothing records which decision of the operator was the later one.
