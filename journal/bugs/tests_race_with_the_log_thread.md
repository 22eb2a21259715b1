# Tests that failed now and then on a loaded host

- `test_writes_fill_the_disk_and_resume_when_space_returns` read the replica's log right after `NOSPACE`, but a thread
  of its own writes that log. The test was wrong. It and the similar assertions of other tests now wait for the line.
- `test_untrusted_certificate_is_refused` expected a segment on the disk once the archive's error was logged. A replica
  now contacts the archive at its start, so the test waits for a segment.
- `test_commit_paths` read a counter from one `cidrel status`, whose row for the proxy lacked it, with a load average
  above 100. That is the form of an unreachable node; the row itself was not kept. The test now waits for an answer.
