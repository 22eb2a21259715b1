# A seal was recognized by its index alone

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** Disks that were rolled back without evidence keep their log ID. They adopted a generation of the
  abandoned branch.
- **Cause:** Neither `is_own_log` nor `holds_seal` compared the seal with the log.
- **Fix:** `contradicts_seal` compares the hash, or else uses that keys ascend and that only a later generation commits
  after a seal.
- **Cost:** None known. A log that has committed nothing since the rollback cannot tell.
- **Test:** `LineageScenario.SealThatTheCommittedEntriesContradictIsNotAdopted`.
- **Wrong guesses:** Ignoring such a seal is not enough. It proves that one log ID has two histories, so the replica stops.
