#include "backup/restore.h"

#include "backup/history_replay.h"
#include "backup/restore_directory.h"
#include "backup/restore_plan.h"
#include "backup/source_agreement.h"
#include "base/logging.h"
#include "disk/data_layout.h"
#include "history/history_tools.h"
#include "history/segment/segment_catalog.h"
#include "storage/checkpoint/untagged_history.h"
#include "storage/checkpoint/write_digest.h"
#include "storage/entry_hasher.h"

namespace cidrel {
namespace {

// Of the entries that only the source's archive has, a target with an archive keeps these on disk.
constexpr uint64_t kLocalEntryCount = 256;

Error make_old_entries_error(const Error& cause) {
  return make_error("cannot copy the log before the checkpoint, which --log-from can leave out: {}",
                    cause.message);
}

// An archive may be far larger than a disk. So the entries before `first_local_position` go to the
// new cluster's archive, if it has one.
Status copy_old_entries(FileSystem& file_system, const HistorySource& source, PositionRange range,
                        Position first_local_position, const LogBranches& branches,
                        const RestoreTarget& target) {
  const EntryHasher hasher = create_entry_hasher(target.state_machine, target.request_id_key);
  const HistorySource history = [&](HistoryReadRequest request) {
    request.needs_hashes = true;
    return read_with_hashes(source, request, hasher);
  };
  const Position dropped_position = range.first - 1;
  Status status;
  if (const ArchiveOptions& archive = target.options.history.archive; archive.is_enabled()) {
    const Position end = std::clamp(first_local_position, range.first, range.last + 1);
    PositionRange archived{std::exchange(range.first, end), end - 1};
    // Entries of earlier releases have no request hashes, so a later restore can join the disk with
    // the archive only at an entry that both have.
    if (archived.get_count() > 0 && branches.find_branch(archived.last).log_tag == 0)
      archived.last = end;
    status =
        copy_history_to_archive(history, archived, file_system, archive, target.identity.cluster_id,
                                fmt::format("restore-{}", target.unique_seed));
  }
  if (status)
    status = copy_history(history, range, file_system,
                          join_path(target.directory, kHistoryDirectoryName),
                          target.identity.cluster_id, branches, dropped_position);
  if (status) return {};
  return make_old_entries_error(status.get_error());
}

// Compares the entries from `first_position` on with `manifest`. If all entries through its
// position are left out, it compares the last of them if that is readable, which ties the later
// entries to it.
Status check_old_entries(FileSystem& file_system, const ReplayBase& base,
                         const HistorySource& history, Position first_position,
                         const RestoreTarget& target) {
  const Manifest& manifest = base.manifest;
  if (const Position last = manifest.summary.position;
      first_position > last && last != Position() && read_next_entries(history, {last, last})) {
    first_position = last;
  }
  const HistorySource source = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    Result<HistoryPage> page = history(request);
    if (!page) return make_old_entries_error(page.get_error());
    return page;
  };
  return check_untagged_history(file_system, base.directory, manifest, source, first_position,
                                target.state_machine, KeyHasher(target.request_id_key));
}

// Returns the checkpoint at `position`, without storing the entries that lead to it.
Result<ReplayBase> advance_base(FileSystem& file_system, const HistorySource& history,
                                const std::optional<ReplayBase>& base, Position position,
                                const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(
      const RestoreTarget temporary,
      create_temporary_storage(file_system, target, kBaseReplayDirectoryName, base));
  CIDREL_RETURN_IF_ERROR(
      replay_history(file_system, history, position, temporary, kTemporaryHistoryBytes));
  const std::string directory = join_path(temporary.directory, kCheckpointDirectoryName);
  CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(file_system, directory));
  // The entries through `position` are copied with the source's hashes.
  const std::optional<Hash128> source_hash = find_request_hash(
      history, position, create_entry_hasher(target.state_machine, target.request_id_key));
  if (source_hash && *source_hash != manifest.summary.request_hash) {
    return make_error(
        "the writes through position {} do not have the source's hash: copy the source's "
        "request-id.key, empty {}, and repeat the restore",
        position, target.directory);
  }
  return ReplayBase{directory, std::move(manifest)};
}

// The restored state becomes entry 1 of the new log. At index 0, a replica with an empty disk would
// take itself to be up to date, and never fetch the state.
Result<StateSummary> rebase_checkpoint(FileSystem& file_system, const std::string& directory) {
  CIDREL_ASSIGN_OR_RETURN(Manifest manifest, read_manifest(file_system, directory));
  manifest.view = {};
  manifest.log_id = 0;
  manifest.branch_view.reset();
  manifest.branches.commit_epoch = 0;
  manifest.streams.clear();
  manifest.summary.point = {.index = {1}, .hash = manifest.compute_origin_hash()};
  // No state hash covers the set of request IDs, so replicas compare it as part of the log's
  // origin.
  if (manifest.id_loss_count > 0) {
    // A restore that discards no ID keeps a known position, which then belongs to the origin too.
    Position& loss_position = manifest.id_loss_position;
    if (loss_position == Position() || loss_position >= manifest.summary.position) {
      loss_position = manifest.summary.position;
    } else {
      manifest.summary.point.hash =
          manifest.summary.point.hash + compute_hash128(encode_values(loss_position));
    }
    CIDREL_ASSIGN_OR_RETURN(
        const WriteDigest digest,
        hash_dedup_records(file_system, directory, manifest, get_unexpired_range(manifest)));
    manifest.summary.point.hash = manifest.summary.point.hash + digest.hash;
  }
  manifest.summary.log_bytes = 0;
  CIDREL_RETURN_IF_ERROR(write_manifest(file_system, directory, manifest));
  return manifest.summary;
}

// A history has no gaps, so it begins after the last part of `range` that has expired from the
// archive or is declared absent, and that no other source has.
Result<Position> skip_trimmed_gaps(const RestoreSource& source, const JoinedHistory& joined,
                                   PositionRange range) {
  Position first = range.first;
  if (joined.stored_range.get_count() > 0)
    range.last = std::min(range.last, joined.stored_range.first - 1);
  while (source.find_missing_position) {
    CIDREL_ASSIGN_OR_RETURN(const auto missing, source.find_missing_position({first, range.last}));
    const Result<HistoryPage> page = missing ? source.archive({*missing, 1}) : HistoryPage();
    if (!page || !page->is_trimmed) break;
    first = std::min(page->oldest_position, range.last + 1);
  }
  if (first > range.first) {
    log_event(
        LogLevel::kWarning, "log_incomplete",
        "the restored log begins at position {}, after a gap in the archive that counts as trimmed",
        first);
  }
  return first;
}

// Returns the position from which the restore stores entries on the target's disk, if it has an
// archive for the earlier ones.
Position choose_first_local_position(const JoinedHistory& history, Position position,
                                     const HistoryOptions& options) {
  const bool exceeds_stored_range = position > history.stored_range.last + kLocalEntryCount;
  return options.retention_bytes > 0 && exceeds_stored_range ? position - (kLocalEntryCount - 1)
                                                             : history.stored_range.first;
}

Result<StateSummary> run_restore(FileSystem& file_system, const RestoreSource& source,
                                 const RestoreTarget& target) {
  CIDREL_ASSIGN_OR_RETURN(RestorePlan plan, plan_restore(file_system, source, target));
  Position base_position = plan.get_base_position();
  auto& [joined, position, base] = plan;
  const HistorySource& history = joined.source;
  if (base) base->manifest.inherited_ranges.clear();  // The new cluster starts in epoch 0.

  Bytes last_entry;  // It tells two logs of one cluster apart.
  if (position > base_position) {
    CIDREL_ASSIGN_OR_RETURN(HistoryPage page, read_next_entries(history, {position, position}));
    last_entry = std::move(page.entries);
  }
  const std::string checkpoint_directory = join_path(target.directory, kCheckpointDirectoryName);
  // The manifest is written last, and the replay resumes from the newest one.
  const bool needs_base = !read_manifest(file_system, checkpoint_directory);
  CIDREL_ASSIGN_OR_RETURN(
      const Position oldest,
      skip_trimmed_gaps(source, joined,
                        {std::max(joined.range.first, source.history_from), base_position}));
  const Position first =
      std::min(oldest, base ? base_position + 1 : std::max(position, Position{1}));
  if (needs_base && base) {
    CIDREL_RETURN_IF_ERROR(check_old_entries(file_system, *base, history, first, target));
  }
  const ArchiveOptions& archive = target.options.history.archive;
  CIDREL_ASSIGN_OR_RETURN(
      const bool is_finished,
      prepare_target(
          file_system, target,
          encode_values(target.identity, source.cluster_id, position, source.history_from,
                        base ? base->manifest.summary : StateSummary(), last_entry,
                        compute_checksum(target.request_id_key), archive.directory,
                        archive.s3_url)));
  if (is_finished) {
    CIDREL_ASSIGN_OR_RETURN(const Manifest manifest,
                            read_manifest(file_system, checkpoint_directory));
    return manifest.summary;
  }
  const HistoryOptions& options = target.options.history;
  const Position first_local_position =
      archive.is_enabled()
          ? std::max(first,
                     std::min(position, choose_first_local_position(joined, position, options)))
          : first;
  if (needs_base && first_local_position > base_position + 1) {
    base_position = first_local_position - 1;
    CIDREL_ASSIGN_OR_RETURN(base, advance_base(file_system, history, base, base_position, target));
  }
  if (needs_base && base) {
    CIDREL_RETURN_IF_ERROR(copy_old_entries(file_system, history, {first, base_position},
                                            first_local_position, base->manifest.branches, target));
    CIDREL_RETURN_IF_ERROR(copy_checkpoint(file_system, *base, checkpoint_directory));
  }
  CIDREL_RETURN_IF_ERROR(replay_history(file_system, history, position, target));
  CIDREL_ASSIGN_OR_RETURN(const StateSummary summary,
                          rebase_checkpoint(file_system, checkpoint_directory));
  CIDREL_RETURN_IF_ERROR(finish_target(file_system, target));
  // This comes last, because a repeated replay would open the history without the archive.
  if (first_local_position > first) {
    CIDREL_RETURN_IF_ERROR(
        record_archive_location(file_system, join_path(target.directory, kHistoryDirectoryName),
                                archive, target.identity.cluster_id));
  }
  return summary;
}

}  // namespace

Result<StateSummary> restore_data_directory(FileSystem& file_system, const RestoreSource& source,
                                            const RestoreTarget& target) {
  if (source.cluster_id == target.identity.cluster_id) {
    return make_error(
        "a restore needs a new cluster, but the configuration has the source's cluster_id {:?}",
        source.cluster_id);
  }
  Result<StateSummary> summary = run_restore(file_system, source, target);
  // The target may have been refused, and a repetition builds this storage again.
  std::ignore =
      remove_recursively(file_system, join_path(target.directory, kWalReplayDirectoryName));
  return summary;
}

}  // namespace cidrel
