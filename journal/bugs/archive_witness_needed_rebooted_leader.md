# A rollback that the archive exposed was served by a leader without a witness

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Two of three disks were rolled back beside an archive with the lost debit. The third voter had not rebooted, led, and let them recover.
  A restart of the processes had the same effect. Conversely, a rolling reboot stopped a healthy cluster whose archive a clone shared.
- **Cause:** Only a process that had found its own reboot read the archive, and only a leader acts on it.
- **Fix:** Every voter reads it when no majority of disks is confirmed while one is unconfirmed, or when a running peer gives up its log. One
  that rejoins a serving majority of confirmed disks drops the comparison.
- **Cost:** In those cases a leader withholds results until the archive answers, for at most 1 s. An idle thread on each replica with an archive.
- **Test:** `CommitWitnessScenario.*Archive*`. `LateArchive...` passed before too; it guards the dropped comparison.
- **Left at first:** After an outage of the archive, a successor served for up to 1 s until its next retry. CI showed that once; it now reads at once.
