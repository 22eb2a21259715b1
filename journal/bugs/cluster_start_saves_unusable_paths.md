# `cluster start` saved the path of a missing key file

- **Found by:** A tester model, on [the fix for other settings](cluster_start_saves_unusable_setting.md).
- **Symptom:** The start failed, and so did each later one without that option. Likewise, `key add` failed on a dangling
  link for the proxy keys, but had already added its key.
- **Cause:** Both wrote one file before they had read or written the others.
- **Fix:** Both first load the keys, and bring the proxy keys up to date.
- **Cost:** None. A full disk can still fail `key add` between its two files; `key derive` then completes it.
- **Tests:** `test_unusable_setting_is_not_saved` and `test_key_add_adds_no_key_if_the_proxy_keys_cannot_be_written`. The
  new cases fail with the earlier code.
- **Tried without success:** Nothing.
