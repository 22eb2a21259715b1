# A second restore read the first one's entries

Found by a tester model. `LOG.READ 1` served the entries that an earlier restore had put into log 0.

Cause: every log inherited all of log 0. Later checks had turned that into an error only where the files have branches.

Fix: a fork also names its first inherited position. A restored log inherits from log 0 only what its own restore has
copied and compared.

Test: `RestoreInheritsNothingFromAnEarlierRestore`.

It was seen to fail with a build in which a fork inherits all of log 0.
