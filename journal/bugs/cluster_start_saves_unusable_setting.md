# `cluster start` saved an unusable `--set`

- **Found by:** A tester model.
- **Symptom:** The start failed, and so did each later one without that option.
- **Cause:** The settings were only parsed before they were saved.
- **Fix:** They first pass the port and memory checks of `config check`, and the TLS files must load.
  A tester model later found that the archive's settings were still saved unchecked. They now pass its check too.
  A setting that only stored data contradicts makes a node exit. The command then stops the others, and restores the file.
- **Test:** `test_unusable_setting_is_not_saved`, and `test_setting_that_the_stored_data_contradicts_is_not_kept`, which fails
  without the fix.
