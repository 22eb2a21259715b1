#include "replica/log_origin.h"

#include <algorithm>

#include "base/logging.h"
#include "history/history.h"
#include "protocol/replica.h"
#include "storage/checkpoint/state_file.h"

namespace cidrel {
namespace {

constexpr BlockFormat kLineageFormat{"lineage", 1};

bool precedes_renewal(const Manifest& manifest, const LogLineage& lineage) {
  // A cluster with few writes can keep one checkpoint through more renewals than the lineage lists.
  return lineage.is_renewed &&
         (lineage.replaces_log({manifest.log_id}) ||
          lineage.replaced_ids.size() == kMaxReplacedLogs) &&
         (!lineage.renewal_point || manifest.get_index() <= lineage.renewal_point->index);
}

}  // namespace

Result<LogOrigin> LogOrigin::open(FileSystem& file_system, const std::string& directory) {
  LogOrigin origin;
  origin.file_system_ = &file_system;
  origin.path_ = join_path(directory, "identity.lineage");
  origin.has_manifest_copy_ = read_manifest(file_system, directory, kManifestCopyName).is_ok();
  const Result<Bytes> encoded = read_metadata_file(file_system, origin.path_, kLineageFormat);
  if (!encoded && !indicates_damage(encoded.get_error())) return encoded.get_error();
  if (encoded) ByteReader(*encoded).read(origin.lineage_, origin.first_branch_);
  return origin;
}

Status LogOrigin::check_replica(RestoredReplica& restored, const Manifest* manifest,
                                std::string_view cluster_id,
                                const LineageSource& fetch_peer_lineages) const {
  const LogLineage wal_lineage =
      restored.lineage.value_or(derive_lineage(cluster_id, get_epoch(restored.metadata.view)));
  if (manifest != nullptr) {
    const bool is_change_lost = has_lost_log_change(restored, wal_lineage, *manifest);
    // Under the earlier ID, the checkpoint would count as writes that the change has abandoned.
    // A loss that was accepted after the checkpoint replaces that ID in any case.
    const uint64_t epoch = get_epoch(manifest->view);
    const bool needs_lineage =
        is_change_lost &&
        (lineage_.renewal_point ? get_epoch(lineage_.renewal_point->view) == epoch
                                : LogId{manifest->log_id} == lineage_.id &&
                                      epoch > get_epoch(restored.metadata.last_normal_view));
    if (needs_lineage) {
      restored.lineage = lineage_;
      restored.metadata.disk_state = DiskState::kIncomplete;
    }
    const Status status = check_checkpoint(restored, *manifest, is_change_lost && !needs_lineage);
    if (!status && lineage_.id == LogId{} && fetch_peer_lineages) {
      LogOrigin assumed = *this;
      for (const LogLineage& lineage : fetch_peer_lineages()) {
        assumed.lineage_ = lineage;
        if (!lineage.is_renewal_pending() &&
            assumed.has_lost_log_change(restored, wal_lineage, *manifest))
          return assumed.check_replica(restored, manifest, cluster_id);
      }
    }
    CIDREL_RETURN_IF_ERROR(status);
  }
  if (!restored.lineage) restored.lineage = wal_lineage;
  // The lineage may predate the majority that has committed the checkpoint's last entry.
  if (const uint64_t epoch = get_epoch(restored.metadata.view);
      manifest != nullptr && epoch > 0 && manifest->log_id != 0 &&
      LogId{manifest->log_id} == restored.lineage->id &&
      get_epoch(manifest->summary.point.key.view) == epoch) {
    restored.lineage->is_established = true;
  }
  if (manifest != nullptr && first_branch_ && restored.lineage->id == lineage_.id &&
      !manifest->get_log_prefix().check_range({{*first_branch_}},
                                              {{1}, first_branch_->first_position}, path_)) {
    return make_error(
        "the checkpoint comes from another data directory or another upgrade than {}; put the "
        "original back, or move the whole data directory away",
        path_);
  }
  return check_wal(restored);
}

bool LogOrigin::has_lost_log_change(const RestoredReplica& restored, const LogLineage& wal_lineage,
                                    const Manifest& manifest) const {
  const LogId wal_id = wal_lineage.get_stable_id();
  const View view = restored.metadata.last_normal_view;
  const RenewalPoint* point = lineage_.find_renewal_point(wal_id);
  // A checkpoint from a pending renewal names no log, but its last entry may follow the change.
  const View entry_view = manifest.summary.point.key.view;
  const bool follows_change = point != nullptr
                                  ? entry_view >= point->view && manifest.get_index() > point->index
                                  : get_epoch(entry_view) > get_epoch(view);
  const LogId checkpoint_id =
      manifest.log_id == 0 && follows_change ? lineage_.id : LogId{manifest.log_id};
  if (!lineage_.replaces_log(wal_id) || checkpoint_id == wal_id ||
      wal_lineage.replaces_log(checkpoint_id) ||
      (checkpoint_id != lineage_.id && !lineage_.replaces_log(checkpoint_id))) {
    return false;
  }
  // A write-ahead log that went on under `wal_id` comes from the history that was abandoned.
  if (point == nullptr)
    return follows_change || (!restored.metadata.is_complete() && view <= manifest.view);
  if (wal_lineage.is_renewal_pending() ? view > point->view : view >= point->view) return false;
  if (restored.held_index <= point->index) return true;
  // Entries of the renewed log can follow a gap. A lost key is 0.
  return !restored.metadata.is_complete() && manifest.get_index() > point->index &&
         std::ranges::all_of(restored.fragments.keys, [&](const OrderKey& key) {
           return key == OrderKey{} || key.view >= point->view;
         });
}

Status LogOrigin::check_wal(RestoredReplica& restored) const {
  const LogId id = restored.lineage->id;
  if (lineage_.id == LogId{} || lineage_.id == id || restored.lineage->replaces_log(lineage_.id))
    return {};
  // Damage to the newest records also leaves the ID of an earlier log of this directory, or none.
  if (id == LogId{} || lineage_.replaces_log(restored.lineage->get_stable_id()) ||
      lineage_.replaces_log(id) || restored.held_index == LogIndex{}) {
    restored.metadata.disk_state = DiskState::kIncomplete;
    return {};
  }
  return make_error(
      "the write-ahead log of log_id {:?} comes from another data directory than {}, which names "
      "log_id {:?}; put the original back, or move the whole data directory away",
      format_log_id(id), path_, format_log_id(lineage_.id));
}

Status LogOrigin::check_checkpoint(RestoredReplica& restored, const Manifest& manifest,
                                   bool may_follow_wal) const {
  Metadata& metadata = restored.metadata;
  const uint64_t epoch = get_epoch(metadata.last_normal_view);
  if (!restored.lineage || metadata.is_newly_formatted() || epoch != get_epoch(metadata.view))
    return {};
  const LogId id = restored.lineage->id;
  const LogId checkpoint_id{manifest.log_id};
  const bool is_unrelated = id != LogId{} && checkpoint_id != LogId{} && checkpoint_id != id &&
                            get_epoch(manifest.view) == epoch && !may_follow_wal &&
                            !precedes_renewal(manifest, *restored.lineage);
  const bool is_replaced =
      restored.checkpoint_epoch == epoch && get_epoch(manifest.summary.point.key.view) < epoch;
  if (is_unrelated || is_replaced) {
    return make_error(
        "the checkpoint of log_id {:?} comes from another data directory than the write-ahead log "
        "of log_id {:?}; put the original back, or move the whole data directory away",
        format_log_id(checkpoint_id), format_log_id(id));
  }
  if ((!has_manifest_copy_ || checkpoint_id != id) && manifest.get_index() > restored.held_index) {
    metadata.disk_state = DiskState::kIncomplete;
  }
  return {};
}

void LogOrigin::update_file(const Replica& replica, const WriteAheadLog& wal,
                            const History& history, std::string_view cluster_id) {
  if (replica.get_lineage().is_renewal_pending()) return;
  const bool is_empty = replica.get_log().get_last_index() == LogIndex{};
  if ((is_empty ? LogId{} : replica.get_log_id()) != lineage_.id) [[unlikely]] {
    const ReplicaStatus status = replica.get_status();
    // A founder's ID is provisional, and an earlier ID must fail check_wal() again.
    if (status.state == ReplicaState::kRestarting || status.lineage.id == LogId{} ||
        (status.state != ReplicaState::kNormal && lineage_.replaces_log(status.lineage.id)))
      return;
    lineage_ = is_empty ? LogLineage() : status.lineage;
    first_branch_.reset();
    has_seen_branch_ = false;
    awaited_sequence_ = wal.get_last_sequence();
  }
  if (!has_seen_branch_ && !is_empty) [[unlikely]] {
    const LogBranches branches = history.get_branches({{1}, kMaxPosition});
    has_seen_branch_ = !branches.elements.empty();
    if (has_seen_branch_ && !first_branch_ &&
        lineage_.get_predecessor_id() ==
            derive_lineage(cluster_id, get_epoch(replica.get_status().view)).id) {
      first_branch_ = branches.elements.front();
      awaited_sequence_ = wal.get_last_sequence();
    }
  }
  if (!awaited_sequence_ || wal.get_durable_sequence() < *awaited_sequence_) [[likely]]
    return;
  awaited_sequence_.reset();
  // A replica with a full disk must still serve. Its next start tries again.
  if (const Status status = write_metadata_file(*file_system_, path_, kLineageFormat,
                                                encode_values(lineage_, first_branch_));
      !status) {
    log_event(LogLevel::kWarning, "settings_not_recorded", "{}", status.get_error().message);
    std::ignore = file_system_->remove_file(path_);
  }
}

}  // namespace cidrel
