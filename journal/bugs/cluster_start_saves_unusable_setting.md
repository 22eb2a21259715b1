# `cluster start` saved an unusable `--set`

- **Found by:** A tester model.
- **Symptom:** The start failed, and so did each later one without that option.
- **Cause:** The settings were only parsed before they were saved.
- **Fix:** They first pass the port and memory checks of `config check`, and the TLS files must load.
  A tester model later found that the archive's settings were still saved unchecked. They now pass its check too.
- **Limits:** A setting that only a replica's stored data contradicts is still saved.
- **Test:** `test_unusable_setting_is_not_saved`.
