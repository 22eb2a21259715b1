# The repair test failed now and then

CI found it: no `checkpoint_file_damaged` was logged, although the damage had disappeared.

**Cause.** The test's own. It damaged the follower's files before that had finished its checkpoint, so the writer of a
temporary file overwrote the damage.

**Fix.** The test first waits until the follower has executed every write, has no pending checkpoint, and writes no run.
It also waits for the log line instead of reading the log once.
