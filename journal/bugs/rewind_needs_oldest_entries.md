# `rewind` needed the oldest entries

Found by a tester model. [The related entry](rewind_misses_reordered_entries.md) has the cause, the fix and the test.
