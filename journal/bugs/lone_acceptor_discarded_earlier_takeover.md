# A lone acceptor of a second takeover deleted the writes of the first

- **Found by:** an independent tester (a model), in the fix of [the lone acceptor](lone_acceptor_of_takeover_stopped.md).
- **Symptom:** The standby took over, and lost two disks. A second takeover reached only its source. The first region returned and served
  its replaced log, and after 20 s the source discarded the last copy of the standby's writes.
- **Cause:** Any serving ancestor allowed the discard. And the first region ignored every unfinished takeover, even one of a later epoch.
- **Fix:** A replica discards only if each log that its own replaces is the serving one or its ancestor. A serving log stops for an unfinished
  takeover of a later epoch that descends from it.
- **Tests:** `LoneAcceptorDiscardsOnlyEntriesOfTheServingLog`, `ServingLogStopsForAnUnfinishedTakeoverOfItsSuccessor`.
