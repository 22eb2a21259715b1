# A write executes only under the program that logged it

**Problem.** A custom state machine that changed a command and kept its name rewrote acknowledged replies
([the bug](bugs/changed_program_replays_acknowledged_commands.md)). Execution hashes missed the last entries before a
crash, and all that a lagging replica fetches. A restore compared only replies, so a `KV.SET` that stores another value
and still answers `ok` passed.

## Where the program is recorded

| Option | Result |
|---|---|
| Flush the execution hash before each reply | Not built: it protects only the leader, and costs a flush |
| Record the executable in the data directory | Not built: it misses fetched entries, backups and the archive |
| A field in the batch header | Not built: 8 bytes for each batch of the built-in ledger too |
| An optional attribute after the header (batch version 5) | Chosen: 10 bytes for a custom program, 0 for the ledger |

An attribute at its default takes no bytes, and an unknown tag stops a replica. So further attributes need no new version.

The history has commands, and no batches. A new field in `LogBranch` would have changed the formats of segments,
manifests, backups and archive objects. But every `view_tag` so far was odd or 0, and is only compared for equality. So an
even tag now holds a custom program's 40-bit fingerprint and 23 bits of the log hash, and a change of the program begins a
branch. The price: two views of a custom program's log get equal tags with probability 2^-23 instead of 2^-63. `log_tag`
and the request hashes are unchanged. A manifest merges its oldest branches beyond 1,024, which then name no program.

## What identifies a program

| Option | Result |
|---|---|
| A version that the author declares | That is `get_name`, and the bug is that authors forget it |
| The linker's build ID | It may be absent or fixed, and survives a patch of the file |
| A checksum of the whole file | `strip` changes it, and debug sections make it slow |
| A checksum of the loadable segments | Chosen |

32 bits cover the code and 8 the command declarations.

## Rolling upgrades

If each proxy logged its own fingerprint, every replica would need the declaration before the first new proxy starts: two
rolling restarts, with a dying follower if one is forgotten. Instead a program logs as the first of
`state_machine.compatible_programs`, and nodes compare that value as a cluster setting. One rolling restart suffices, and a
node without the declaration is ignored, with a reason in `status`.

The first design always took the first of the list. That is wrong for a program B that adds a command to A: it would log
the new command as A, and a third program that is compatible with A but changes that command would execute it. So the
logged program must have the same 8 command bits. Those of the cluster's execution version count, so the logged program
[changes at `upgrade finalize`](bugs/new_command_is_logged_as_old_program.md).

## Exemptions

An entry without a new write needs no proof, so reads that a follower had not executed at a clean stop block nothing. A
rebuild of a checkpoint needs none either, since the manifest's table hash verifies the result.
