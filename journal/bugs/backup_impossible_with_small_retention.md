# A small retention limit made backups impossible

Found by a tester model. Every backup of an idle cluster failed with `position ... is trimmed`.

Cause: retention trimmed the entries after the newest checkpoint.

Fix: it trims only before the published checkpoint's position, and requests a checkpoint when that holds it back. Cost:
more checkpoints if the limit is below the checkpoint interval.

Tests: `CheckpointPositionIsNeverTrimmed`, `test_backup_succeeds_with_a_retention_below_the_checkpoint_interval`.

The second was seen to fail on 0.2.0.
