# Tests that failed now and then on a loaded host

- `test_writes_fill_the_disk_and_resume_when_space_returns` read the replica's log right after `NOSPACE`, but a thread
  of its own writes that log. The test was wrong. It and the similar assertions of other tests now wait for the line.
- `test_untrusted_certificate_is_refused` expected a segment on the disk once the archive's error was logged. A replica
  now contacts the archive at its start, so the test waits for a segment.
