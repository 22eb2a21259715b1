# A restore takes only proved writes by default

## Problem

`restore --from` a data directory exited with 0 in two reproduced cases:

- A deposed leader's directory turned an acknowledged `ok` into `insufficient_funds`.
- With `memory` durability and `kill -9`, it had 100 of 105 acknowledged writes, although a restart recovers all.

A follower's unsynced entries could [overtake a missed write](bugs/restore_reorders_follower_writes.md) with only a warning.
An acknowledged fast commit and such an entry leave identical files, so no inference from one disk is right for both.

## Options

| Option | Result |
|---|---|
| End at the sync point or the commit point | [Drops fast commits](bugs/restore_omits_fast_commits.md) after every crash |
| Execute all entries up to a proven gap (0.3.0) | The wrong replies above |
| Merge a majority's directories, as a view change does | Not built. With a majority of complete disks, the cluster needs no restore |
| Compute one confirmed position, and refuse beyond it without consent | Chosen. Most restores after a crash need the option |

`plan_restore` is the only function that decides. Each source of doubt lowers the confirmed position, or marks the directory as
incomplete. One rule covers every replay on an inexact checkpoint, whether request IDs, the window or the stream table are lost:
from the first entry that can differ, a write is confirmed only through the last state with a matching execution hash. That
replaced the separate proofs of a restore without manifests, and offers the writes that those proofs had to leave out.

`inspect_wal` reads the memory tail that a restart would find. It does not read the original's tail for a copy, since that
replica may be running, and the tail's records have no checksums.

`accept-loss` names the same boundary in batches, because it has not executed the later ones. It compares log hashes at the
highest commit point. Comparing the views of the entries would need no further request, but a view change keeps the keys of
unsynced entries, so an equal view at an index does not prove an equal prefix.

## Wrong guesses

- A directory without manifests first counted as incomplete, as it does for a replica. Three tests showed a needless refusal
  for a log that is whole from index 1. A second replay from the commit point now tells the two apart.
- The proof of the stream slots seemed worth keeping beside the hashes. Under load, it once ended a restore at position 530 of 2530.

## Limits

- A complete directory of a replica that was behind cannot show what it has missed, and neither can an archive.
- Without manifests, a write-ahead log that lacks the history's last write cannot be aligned. The directory counts as incomplete.
