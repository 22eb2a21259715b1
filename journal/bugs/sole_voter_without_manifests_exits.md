# A sole voter without both manifests does not repair from a learner (open)

- **Found by:** a review of the repairs from learners (a model).
- **Symptom:** It exits, and advises `cidrel restore`, which keeps its writes under a new `log_id`.
- **Considered, not built:** Letting it start. Without a checkpoint its disk is incomplete, and a recovery needs a leader among the other
  voters, so it would wait for good instead of naming the remedy. A repair needs a further kind of recovery, which proves that its
  write-ahead log continues the learner's checkpoint through its last acknowledged entry.
- **Test:** `test_sole_voter_without_manifests_takes_the_checkpoint_of_its_learner`.
