# A file with only learners hid the unlisted proxies

- **Found by:** An independent tester (a model).
- **Symptom:** `key activate` and `key retire` succeeded, and cut those proxies off.
- **Cause:** `ClusterSurvey` did not follow the status of a member without a table, and only voters know the proxies.
- **Fix:** It follows every status.
- **Cost:** `status` may take 0.3 s longer.
- **Test:** `test_file_with_only_learners_finds_the_proxies`. It fails with release 0.4.0.
