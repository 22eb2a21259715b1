# Restoring tests that had become more lenient

An audit of the changes between 0.3.0 and 0.4.0 listed 22 weakened tests. This records what restoring them showed.

| Test | Change | Result |
|---|---|---|
| Seeds that change members | The checkers and faults map voters to hosts. These seeds run every ordinary phase after their changes, and CI has 500 seeds instead of 400 | They showed a learner that never stopped with an unrelated log |
| A lost region | The history is checked before it. Afterwards only replies that no learner had stored become unknown outcomes | Passes |
| A view change on slow links | No wait for delayed heartbeats before the next phase | Passes |
| A catch-up after a backlog | It must pass the missed index again, within 1.1 s | Passes |
| Long logs | They also run with the default batch spacing, except one whose suffix is then fetched too soon | Pass |
| Admission control | A load at 90% of the capacity is not refused. Seeds overload a proxy with an open loop | Pass. 18 of 500 seeds reach a refusal; before, often none did |
| An isolated zone relay | The gap is measured for 5 s | Passes |
| Restores without manifests | Both segment formats | [One refusal](bugs/restore_refuses_references_after_changed_window.md) |
| Expiry of holds whose IDs were given up | Ported to `expire-holds` | Passes |
| CI | Seeded bugs must compile. All headers must compile together, which fails on 0.4.0. A small machine reports a partial result | `_GLIBCXX_ASSERTIONS` found a scenario that used its cluster before starting it |

Not restored yet: exits that count as injected in the simulator; `accept-loss` beside a history gap; readiness and one leadership transfer under
a fixed load; zone relays in the million outstanding commands; a holder of a lost write in a later view; the first form of the seeded bug
`complete-before-catching-up`; the unpaced burst to a stalled leader, whose backlog no longer reaches the test's threshold; the default format in
`test_restore_precedence.py`; and the bound on a login's delay.

`FollowerThatIsFarBehindIsSentNoBatchesUntilItCatchesUp` now waits for the first batch before it counts. The simulated disk charges a task for all its reads
at its start, so the injected slowness could outlast the counted 100 ms. Both assertions are unchanged, and a model that did not write the change checked it.

## Wrong guesses

- That gaps of 35 ms beside an isolated relay came from retrying it. They were disk reads for old request IDs.
- That excluding the attempts after a region's loss suffices. An earlier refused attempt of the same ID then made its effect a violation.
- That a voter enters a generation unconfirmed only while its reboot is unconfirmed. The seal may have the token of an earlier boot, or the token's file may be damaged.
