# Consumers of a hanging archive delayed the live ones when a follower paused

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** While 40 consumers waited for the archive and one follower was paused, every live consumer of that proxy got nothing for over 4 s.
- **Cause:** A read kept polling the replica that had begun its download, although [the limit on calls to an unresponsive
  replica](trimmed_reads_occupy_every_fetch_thread.md) had removed it from the sources. Each call kept one of the 16 threads.
- **Fix:** A read polls only those of its downloading replicas that are among its sources.
- **Cost:** Another replica then downloads the range too.
- **Test:** `PollsOfAStoppedDownloadDoNotOccupyEveryThread`, which fails without the fix.
