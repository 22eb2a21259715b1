# The archive infers nothing

**Problem.** Seven expected failures had one cause. Releases 0.1.0 and 0.2.0 did not record where an archive begins or
which log a fork continues, and pairs of tests had identical files but needed opposite answers. Each guess fixed one test
of a pair. Two were wrong answers: another log's entries were served, and lost entries gave `TRIMMED`.

| Option | Result |
|---|---|
| Better guesses, as in 0.3.0 | Two wrong answers and five needless errors remained |
| A migration of the archive's format | Rejected on paper: it cannot supply unrecorded facts, and locked objects cannot be rewritten |
| A setting for each case | Rejected on paper: every replica and tool needs it forever, and it names no range, so it hides later losses |
| Refuse, and store the operator's declaration of a range in `forks/` | Chosen. It costs one command for an ambiguous old archive |

**Rule.** `list_directory_ranges` marks what only a guessed fork leads to, and the one `ArchiveReader` of replicas and
tools refuses it. That deleted `has_ambiguous_forks`, the `.unproven` objects, the tools' own filter and the acceptance
without proof.

**What the rule needed besides.**

- 0.3.0 stored its inferred start in `history/bounds` and in its forks, in the form of a recorded one. So a dropped
  position before a guessed fork is no record, whatever wrote it.
- A damaged run hides the records that an audit needs, and its repair needs the unproven entries. The repair reads them
  through a second reader, whose cache no client sees, and keeps the run only with the original digest.
- A trim compared its entries with an unproven object, after which no reader would serve them. It now uploads them.
- Two more inferences turned up on the way. One matching record confirmed earlier ranges of other directories. A fork
  that replaced a lost one recorded every earlier position as never archived.
- Old local segments were trusted as found at the upgrade. The first start now compares them with the checkpoint, and
  fails on a difference. Listing none of them instead was rejected: a wrong request ID key gives the same difference,
  and would then discard a sound history.

**Expiry.** S3 deletes a day's objects in any order, so with `log.archive_expires` every gap is `TRIMMED`. The limit of
two parallel uploads served only the narrower rule, and is gone. The cost is that this setting hides a lost object.
