# Silent peers stalled a state transfer

Found by a tester model. With two of five replicas paused, a transfer that the majority needed took 8 s longer.

**Cause.** To learn that a position is trimmed, the replica called every peer in turn, and each silent one took 4 s.

**Fix.** The transfer's sources, which the heartbeats show to be alive, are asked first. If they have trimmed the
position, and their retention limit is at least this replica's, the others are not asked. A position counts as lost only
if every peer has answered, as before. A replica with a larger limit or none still waits for the silent peers, since
they may hold entries that it should keep.

**Test.** `HistoryTest.StagingAsksNoSilentPeerForWhatTheLiveOnesHaveTrimmed`.
