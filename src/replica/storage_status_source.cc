#include "replica/storage_status_source.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/completion_estimator.h"
#include "base/replica_names.h"

namespace cidrel {
namespace {

std::string format_hash(Hash128 hash) { return fmt::format("{:016x}{:016x}", hash.high, hash.low); }

// Entries that no replica has must not keep every replica unready for good.
uint64_t count_entries_to_copy(const History& history) {
  const uint64_t missing_count = history.get_missing_count();
  return missing_count == history.get_lost_count() ? 0 : missing_count;
}

void add_history_fields(const History& history, nlohmann::json& status) {
  status["orphaned_position"] = history.get_orphaned_position().value;
  const uint64_t missing_count = history.get_missing_count();
  const std::optional<PositionRange> gap =
      missing_count > 0 ? history.find_first_gap() : std::nullopt;
  if (!gap) return;
  const std::string description = fmt::format("{} entries, beginning with the positions {} to {}",
                                              missing_count, gap->first, gap->last);
  status["history_gap"] = description;
  std::vector<std::string> holders;
  for (const ReplicaIndex member : history.list_possible_holders())
    holders.push_back(describe_replica(member));
  if (!holders.empty()) status["history_gap_holders"] = holders;
  if (count_entries_to_copy(history) > 0 || !status.value("reason", "").empty()) return;
  if (history.is_lost(gap->first)) {
    status["reason"] = "every replica's log lacks " + description;
  } else if (!holders.empty()) {
    status["reason"] = fmt::format(
        "the voters lack {}, which {} may have; start that member, and remove it only if its disk "
        "is lost",
        description, fmt::join(holders, ", "));
  } else {
    status["reason"] = "the replica has yet to check the archive for " + description;
  }
}

}  // namespace

std::string format_state_hash(const StateSummary& summary) {
  return format_hash(summary.table_hash + summary.request_hash);
}

void StorageStatusSource::add_status_fields(nlohmann::json& status) const {
  const StorageEngine& storage = node_.get_application();
  const StateDigest digest = storage.get_newest_digest();
  // Scripts wait for "normal" before they replace the next disk, which may hold the last copy of
  // the missing entries.
  if (count_entries_to_copy(node_.get_history()) > 0) status["state"] = "recovering";
  add_history_fields(node_.get_history(), status);
  if (const std::string progress = node_.get_history().describe_unverified_archive();
      !progress.empty()) {
    status["unverified_archive"] = progress;
    if (status.value("reason", "").empty()) status["reason"] = progress;
  }
  status["checkpoint_index"] = storage.get_checkpoint().point.index.value;
  status["digest_index"] = digest.index.value;
  status["digest"] = format_hash(digest.hash);
  // `state_hash` is of the state at `commit_position`, which may have advanced since the ordering
  // thread reported it.
  const StateSummary& summary = storage.get_committed_summary();
  status["commit_position"] = storage.get_commit_position().value;
  status["applied_index"] = summary.point.index.value;
  status["state_hash"] = format_state_hash(summary);
  // A log_id from an upgrade does not tell the logs of release 0.1.0 apart, but these fields do.
  const LogBranches branches = node_.get_history().get_branches({{1}, summary.position});
  const LogBranch first =
      branches.elements.empty() ? LogBranch{summary.position + 1} : branches.elements.front();
  status["untagged_position"] = first.first_position.value - 1;
  status["first_log_tag"] = first.log_tag;
  if (std::string damage = storage.describe_damage(); !damage.empty()) {
    const auto& failure = storage.get_rebuilder().get_failure();
    status["state"] = "recovering";
    status["checkpoint_damage"] = std::move(damage);
    status["has_damaged_checkpoint"] = storage.has_damaged_checkpoint();
    status["hashed_index"] = storage.get_hashed_index().value;
    if (failure)
      status["checkpoint_lacks"] = failure->lacks_only_request_ids ? "request_ids" : "state";
  }
  if (const uint32_t count = storage.get_id_loss_count()) status["id_loss_count"] = count;
  if (!storage.describe_load().empty()) status["loading"] = storage.describe_load();
  status["has_space"] = storage.has_space();
  if (std::string shortage = storage.describe_shortage(); !shortage.empty())
    status[storage.has_space() ? "space_warning" : "space_shortage"] = std::move(shortage);
  if (std::string transfer = storage.describe_transfer(); !transfer.empty())
    status["state_transfer"] = std::move(transfer);
}

std::optional<std::string> StorageStatusSource::describe_unreadiness() const {
  if (std::string damage = node_.get_application().describe_damage(); !damage.empty())
    return damage;
  // The verification itself takes as long as the store needs, and must delay no change of members.
  if (node_.get_history().has_damaged_archive_copy())
    return node_.get_history().describe_unverified_archive();
  if (const uint64_t count = count_entries_to_copy(node_.get_history()); count > 0) {
    return fmt::format("the replica has yet to copy {} older log entries from its peers{}", count,
                       format_remaining_time(node_.get_history().estimate_backfill_time()));
  }
  // Otherwise a rolling restart could leave no replica that can execute.
  if (!node_.get_application().is_state_loaded()) {
    const std::string& progress = node_.get_application().describe_load();
    return "the replica is still loading its state or its deduplication index" +
           (progress.empty() ? "" : ": " + progress);
  }
  return std::nullopt;
}

}  // namespace cidrel
