#include "protocol/execution/storage_client.h"

#include "base/coverage.h"
#include "protocol/execution/storage_queues.h"

namespace cidrel {
namespace {

constexpr size_t kMaxDigestCount = 64;
constexpr Duration kCheckpointRequestInterval = 1ms;

}  // namespace

StorageClient::StorageClient(StorageQueues& queues, std::function<void(bool)> wake_server)
    : queues_(queues), wake_server_(std::move(wake_server)) {
  std::ignore = receive_events();
  submitted_index_ = executed_index_ = collected_index_ = commit_point_ = get_final_index();
}

Status StorageClient::receive_events() {
  queues_.events.consume_messages([this](const StorageEvent& event) { handle_event(event); });
  return status_;
}

void StorageClient::handle_event(const StorageEvent& event) {
  if (const auto* error = std::get_if<Error>(&event.content)) {
    status_ = *error;
    return;
  }
  if (event.generation < restart_generation_) return;
  is_discarding_ = false;
  while (!pending_rollbacks_.empty() && pending_rollbacks_.front().generation <= event.generation) {
    pending_rollbacks_.pop_front();
  }

  if (const auto* executed = std::get_if<StorageEvent::Executed>(&event.content)) {
    if (!pending_rollbacks_.empty() && executed->index > pending_rollbacks_.front().index) {
      CIDREL_PROBE("protocol.rolled_back_result_dropped");
      executed_index_ = pending_rollbacks_.front().index;
      return;
    }
    executed_index_ = executed->index;
    if (executed->results.empty()) return;
    results_.emplace_back(executed_index_,
                          Bytes(executed->results.data(), executed->results.size()));
  } else if (const auto* progress = std::get_if<StorageProgress>(&event.content)) {
    progress_ = *progress;
    reported_final_index_ = progress->final_index;
    digest_history_.add_digest(progress->digest);
  } else {
    const CheckpointPoint known = summary_.checkpoint;
    summary_ = *std::get<std::shared_ptr<const StorageSummary>>(event.content);
    confirmed_index_.reset();
    // A transferred checkpoint stays on disk even if commits have overtaken its adoption.
    if (summary_.checkpoint.point.index < known.point.index) summary_.checkpoint = known;
    if (digests_.empty() || digests_.back() != summary_.digest) digests_.push_back(summary_.digest);
    if (digests_.size() > kMaxDigestCount) digests_.pop_front();
  }
}

void StorageClient::send_requests(MonotonicTime now) {
  if (needs_checkpoint_ && now >= next_checkpoint_request_time_ && !is_queue_full_) {
    needs_checkpoint_ = false;
    next_checkpoint_request_time_ = now + kCheckpointRequestInterval;
    queues_.requests.get_staged().push_back({generation_, StorageRequest::Checkpoint{}});
  }
  if (queues_.requests.flush()) {
    wake_server_(std::exchange(has_urgent_request_, false) || is_discarding_ || !has_capacity());
  }
  is_queue_full_ = queues_.requests.is_full();
}

bool StorageClient::accepts_payload(ByteView payload) const {
  return queues_.accepts_payload(payload);
}

uint64_t StorageClient::count_max_writes(ByteView payload) const {
  return queues_.count_max_writes(payload);
}

void StorageClient::submit(const LogPoint& point, const SharedBytes& payload, bool needs_results) {
  submitted_index_ = point.index;
  has_urgent_request_ |= needs_results;
  queues_.requests.get_staged().push_back(
      {generation_, StorageRequest::Execute{point, payload, needs_results}});
}

Bytes StorageClient::collect_results() {
  ++collected_index_;
  if (results_.empty() || results_.front().first != collected_index_) return {};
  Bytes results = std::move(results_.front().second);
  results_.pop_front();
  return results;
}

uint64_t StorageClient::roll_back(LogIndex index) {
  ++generation_;
  while (!pending_rollbacks_.empty() && pending_rollbacks_.back().index >= index) {
    pending_rollbacks_.pop_back();
  }
  pending_rollbacks_.push_back({generation_, index});
  submitted_index_ = std::min(submitted_index_, index);
  // A full queue admits no entry, so consecutive rollbacks are all that could accumulate.
  std::vector<StorageRequest>& staged = queues_.requests.get_staged();
  if (!staged.empty() && std::holds_alternative<StorageRequest::RollBack>(staged.back().content)) {
    staged.pop_back();
  }
  staged.push_back({generation_, StorageRequest::RollBack{submitted_index_}});

  while (!results_.empty() && results_.back().first > index) results_.pop_back();
  collected_index_ = std::min(collected_index_, index);
  const LogIndex kept_index = std::min(executed_index_, index);
  return std::exchange(executed_index_, kept_index) - kept_index;
}

void StorageClient::set_commit_point(LogIndex index, View view) {
  if (index <= commit_point_ || is_queue_full_) return;
  commit_point_ = index;
  is_preparing_discard_ = false;  // The replica has kept its log after all.
  queues_.requests.get_staged().push_back({generation_, StorageRequest::Commit{index, view}});
}

void StorageClient::request_state_transfer(LogIndex minimum_index,
                                           const std::vector<ReplicaIndex>& sources,
                                           Position max_gap_position, bool is_log_empty,
                                           Position last_held_position) {
  if (is_queue_full_) return;
  queues_.requests.get_staged().push_back(
      {generation_, StorageRequest::Transfer{minimum_index, sources, max_gap_position, is_log_empty,
                                             last_held_position}});
}

void StorageClient::confirm_log_execution() {
  const LogIndex index = std::min(executed_index_, summary_.log_save_index);
  if (is_queue_full_ || std::exchange(confirmed_index_, index) == index) return;
  queues_.requests.get_staged().push_back(
      {generation_, StorageRequest::ConfirmLogExecution{summary_.log_save_index, index}});
}

std::optional<CheckpointPoint> StorageClient::adopt_transferred_checkpoint() {
  const std::optional<CheckpointPoint> checkpoint = summary_.transferred_checkpoint;
  if (!checkpoint || checkpoint->point.index <= get_final_index()) return std::nullopt;
  restart_at(*checkpoint);
  queues_.requests.get_staged().push_back(
      {generation_, StorageRequest::Adopt{checkpoint->point.index}});
  return checkpoint;
}

void StorageClient::require_id_loss_count(uint32_t count,
                                          const std::vector<ReplicaIndex>& sources) {
  if (count == required_id_loss_count_ && sources == id_loss_sources_) return;
  required_id_loss_count_ = count;
  id_loss_sources_ = sources;
  has_urgent_request_ = true;
  queues_.requests.get_staged().push_back(
      {generation_, StorageRequest::RequireIdLoss{count, sources}});
}

void StorageClient::stage_replacement(LogIndex minimum_index,
                                      const std::vector<ReplicaIndex>& sources) {
  std::pair replacement(minimum_index, sources);
  if (is_preparing_discard_ && replacement == replacement_) return;
  replacement_ = std::move(replacement);
  has_urgent_request_ = true;
  queues_.requests.get_staged().push_back(
      {generation_, StorageRequest::StageReplacement{minimum_index, sources}});
}

bool StorageClient::prepare_discard() {
  if (!std::exchange(is_preparing_discard_, true)) {
    has_urgent_request_ = true;
    queues_.requests.get_staged().push_back({generation_, StorageRequest::PrepareDiscard{}});
  }
  return progress_.is_discard_prepared;
}

void StorageClient::cancel_discard() {
  if (!std::exchange(is_preparing_discard_, false)) return;
  progress_.is_discard_prepared = false;
  queues_.requests.get_staged().push_back({generation_, StorageRequest::CancelDiscard{}});
}

void StorageClient::discard_state() {
  restart_at({});
  progress_.commit_position = {};
  is_discarding_ = true;
  queues_.requests.get_staged().push_back({generation_, StorageRequest::Discard{}});
}

void StorageClient::restart_at(const CheckpointPoint& checkpoint) {
  restart_generation_ = ++generation_;
  pending_rollbacks_.clear();
  results_.clear();
  digests_.clear();
  digest_history_ = {};
  submitted_index_ = executed_index_ = collected_index_ = commit_point_ = checkpoint.point.index;
  progress_.final_index = checkpoint.point.index;
  progress_.wait_progress.reset();
  is_preparing_discard_ = progress_.is_discard_prepared = false;
  summary_ = {.checkpoint = checkpoint};
}

}  // namespace cidrel
