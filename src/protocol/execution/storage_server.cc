#include "protocol/execution/storage_server.h"

#include "base/assert.h"
#include "protocol/execution/storage_queues.h"

namespace cidrel {
namespace {

constexpr uint64_t kMaxSliceBytes = 64 << 10;
constexpr uint64_t kEntryChargeBytes = 128;
// In a backlog, results are flushed after this much work, which takes a few microseconds.
constexpr uint64_t kFlushBytes = 2 << 10;
constexpr uint64_t kMaxCommitSliceEntries = 256;
// A proxy waits for results, so they go first, and little is committed between two of them.
constexpr uint64_t kMaxUrgentCommitSliceEntries = 8;
// The entries that are prefetched ahead of the next one must stay in the CPU's cache.
constexpr size_t kMaxPrefetchEntries = 12;
constexpr uint64_t kMaxPrefetchBytes = 16 << 10;
// Of a backlog, the first part is needed before another thread can wake. Each later task is large
// enough to repay its system call, and all of them fit the shared cache.
constexpr uint64_t kUnpreparedLeadBytes = 32 << 10;
constexpr uint64_t kPreparationTaskBytes = 96 << 10;
constexpr uint64_t kMaxPreparedBytes = 512 << 10;
constexpr Duration kFullQueueRetryDelay = 100us;

bool is_same_summary(const StorageSummary& left, const StorageSummary& right) {
  const auto get_transferred_index = [](const StorageSummary& summary) {
    return summary.transferred_checkpoint ? summary.transferred_checkpoint->point.index
                                          : LogIndex();
  };
  return left.checkpoint.point == right.checkpoint.point && left.digest == right.digest &&
         left.oldest_position == right.oldest_position &&
         get_transferred_index(left) == get_transferred_index(right) &&
         left.control_payload == right.control_payload &&
         left.log_save_index == right.log_save_index &&
         left.foreign_end_index == right.foreign_end_index;
}

}  // namespace

class StorageServer::Implementation {
 public:
  Implementation(Application& application, std::function<void()> wake_client)
      : application_(application), wake_client_(std::move(wake_client)) {
    queues_.accepts_payload = std::bind_front(&Application::accepts_payload, &application);
    queues_.count_max_writes = std::bind_front(&Application::count_max_writes, &application);
    restart_at(application.get_checkpoint().point.index);
    stage_changes();
    queues_.events.flush();
  }

  StorageQueues& get_queues() { return queues_; }

  ExecutionOutcome poll(MonotonicTime now) {
    flush_events();
    if (queues_.events.is_full()) return {.wake_time = now + kFullQueueRetryDelay};
    if (has_failed_) return {.wake_time = kNever};

    const size_t request_count = queues_.requests.consume_messages([this](StorageRequest& request) {
      generation_ = request.generation;
      std::visit([this](auto& content) { handle_request(content); }, request.content);
    });
    const uint64_t executed_count = execute_slice();
    const bool has_committed = commit_slice(executed_count);

    // No event may confirm a request that has failed.
    const Result<MonotonicTime> wake_time = application_.poll(now);
    has_failed_ = !wake_time;
    if (has_failed_) {
      stage_event(wake_time.get_error());
    } else if (!stage_changes() && is_urgent_) {
      // A leader's ordering thread sees a commit soon enough without an iteration for it.
      queues_.events.flush();
    }
    flush_events();
    const bool has_work = has_failed_ || queues_.events.is_full() ||
                          (!entries_.empty() && !is_blocked_) ||
                          final_index_ < std::min(executed_index_, commit_.index);
    return {.has_advanced = request_count > 0 || executed_count > 0 || has_committed,
            .has_results = executed_count > 0 && is_urgent_,
            .wake_time = has_work ? now : *wake_time};
  }

 private:
  void handle_request(StorageRequest::Execute& entry) {
    if (entry.point.index > final_index_) {
      unassigned_bytes_ += entry.payload->size();
      return entries_.push_back(std::move(entry));
    }
    CIDREL_ASSERT(!entry.needs_results, "entry {} is final and needs results", entry.point.index);
    stage_event(StorageEvent::Executed{entry.point.index});
  }

  void handle_request(const StorageRequest::Commit& commit) {
    is_preparing_discard_ = false;
    commit_ = commit;
  }

  void handle_request(const StorageRequest::RollBack& rollback) {
    while (!entries_.empty() && entries_.back().point.index > rollback.index) entries_.pop_back();
    prefetched_count_ = std::min(prefetched_count_, entries_.size());
    reset_assignments();
    if (executed_index_ <= rollback.index) return;
    application_.roll_back(rollback.index);
    executed_index_ = rollback.index;
  }

  void handle_request(const StorageRequest::Checkpoint&) { application_.request_checkpoint(); }

  void handle_request(const StorageRequest::Transfer& transfer) {
    application_.limit_history_gap(transfer.max_gap_position, transfer.is_log_empty,
                                   transfer.last_held_position);
    application_.request_state_transfer(transfer.minimum_index, transfer.sources);
  }

  void handle_request(const StorageRequest::ConfirmLogExecution& request) {
    confirmation_ = request;
  }

  // The client sends each confirmation once, and a blocked Application::execute() may revoke it.
  void repeat_confirmation() {
    if (!confirmation_) return;
    const auto [save_index, executed_index] = *confirmation_;
    if (save_index != application_.get_log_save_index()) return confirmation_.reset();
    application_.confirm_log_execution(save_index, executed_index);
  }

  // Commits may have overtaken the checkpoint since the client saw it. The client then submits
  // final entries again, which are only confirmed.
  void handle_request(const StorageRequest::Adopt& adopt) {
    if (adopt.index <= final_index_) {
      handle_request(StorageRequest::RollBack{final_index_});
      return restart_at(final_index_);
    }
    const std::optional<CheckpointPoint> checkpoint = application_.take_transferred_checkpoint();
    CIDREL_ASSERT(checkpoint && checkpoint->point.index == adopt.index,
                  "the transferred checkpoint at index {} is gone", adopt.index);
    restart_at(adopt.index);
  }

  void handle_request(const StorageRequest::StageReplacement& request) {
    application_.stage_replacement(request.minimum_index, request.sources);
  }

  void handle_request(const StorageRequest::PrepareDiscard&) {
    is_preparing_discard_ = true;
    application_.prepare_discard();
  }

  void handle_request(const StorageRequest::CancelDiscard&) {
    is_preparing_discard_ = false;
    application_.stage_replacement(/*minimum_index=*/{}, /*sources=*/{});
  }

  void handle_request(const StorageRequest::Discard&) {
    application_.discard_state();
    restart_at({});
  }

  void handle_request(const StorageRequest::RequireIdLoss& request) {
    application_.require_id_loss_count(request.count, request.sources);
  }

  void restart_at(LogIndex index) {
    is_preparing_discard_ = false;
    entries_.clear();
    prefetched_count_ = 0;
    reset_assignments();
    executed_index_ = final_index_ = commit_.index = index;
    sent_progress_.reset();
    sent_summary_.reset();
  }

  uint64_t execute_slice() {
    const LogIndex first_index = executed_index_;
    is_blocked_ = false;
    repeat_confirmation();
    assign_preparation();
    for (uint64_t bytes = 0, flushed_bytes = 0; !entries_.empty() && bytes < kMaxSliceBytes;) {
      prefetch_entries(kMaxPrefetchBytes);
      const StorageRequest::Execute& entry = entries_.front();
      results_.clear();
      is_blocked_ = !application_.execute(entry.point, entry.payload,
                                          entry.needs_results ? &results_ : nullptr);
      if (is_blocked_) {
        // The disk reads of later entries can overlap this one's.
        prefetch_entries(UINT64_MAX);
        break;
      }
      // The ordering thread must know of a conflict before it sends the results.
      const LogIndex sent_index =
          sent_progress_ ? sent_progress_->position_conflict_index : LogIndex();
      if (application_.get_position_conflict_index() != sent_index) stage_changes();
      ++executed_index_;
      executed_bytes_ += entry.payload->size();
      bytes += entry.payload->size() + kEntryChargeBytes;
      is_urgent_ = entry.needs_results;
      (assigned_count_ > 0 ? assigned_bytes_ : unassigned_bytes_) -= entry.payload->size();
      assigned_count_ -= assigned_count_ > 0 ? 1 : 0;
      entries_.pop_front();
      --prefetched_count_;
      if (!is_urgent_) continue;
      stage_event(StorageEvent::Executed{executed_index_, {results_.begin(), results_.end()}});
      if (bytes < flushed_bytes + kFlushBytes) continue;
      flushed_bytes = bytes;
      flush_events();
    }
    flush_events();
    if (executed_index_ > first_index && !is_urgent_)
      stage_event(StorageEvent::Executed{executed_index_});
    return executed_index_ - first_index;
  }

  void reset_assignments() {
    application_.cancel_preparation();
    assigned_count_ = assigned_bytes_ = unassigned_bytes_ = 0;
    for (const StorageRequest::Execute& entry : entries_)
      unassigned_bytes_ += entry.payload->size();
  }

  void assign_preparation() {
    while (assigned_bytes_ < kMaxPreparedBytes &&
           unassigned_bytes_ + std::min(assigned_bytes_, kUnpreparedLeadBytes) >=
               kUnpreparedLeadBytes + kPreparationTaskBytes) {
      std::vector<SharedBytes> payloads;
      for (uint64_t bytes = 0; bytes < kPreparationTaskBytes && assigned_count_ < entries_.size();
           ++assigned_count_) {
        const SharedBytes& payload = entries_[assigned_count_].payload;
        if (assigned_bytes_ >= kUnpreparedLeadBytes && assigned_count_ >= prefetched_count_) {
          payloads.push_back(payload);
          bytes += payload->size();
        }
        assigned_bytes_ += payload->size();
        unassigned_bytes_ -= payload->size();
      }
      if (!payloads.empty()) application_.prepare_in_background(std::move(payloads));
    }
  }

  void prefetch_entries(uint64_t max_bytes) {
    const size_t count = std::min(entries_.size(), kMaxPrefetchEntries);
    uint64_t bytes = 0;
    for (size_t offset = 0; offset < count && prefetched_count_ < count && bytes < max_bytes;
         ++offset) {
      const SharedBytes& payload = entries_[offset].payload;
      if (offset == prefetched_count_) {
        application_.prefetch(payload);
        ++prefetched_count_;
      }
      if (offset > 0) bytes += payload->size();
    }
  }

  bool commit_slice(uint64_t executed_count) {
    const uint64_t limit =
        2 * executed_count + (is_urgent_ ? kMaxUrgentCommitSliceEntries : kMaxCommitSliceEntries);
    const LogIndex target = std::min({commit_.index, executed_index_, final_index_ + limit});
    if (target <= final_index_) return false;
    while (final_index_ < target) {
      constexpr uint64_t kPeriod = DigestHistory::kPeriod;
      final_index_ = std::min(target, final_index_ + (kPeriod - final_index_.value % kPeriod));
      application_.commit(final_index_, commit_.view);
      if (final_index_ < target) stage_event(make_progress());
    }
    return true;
  }

  StorageProgress make_progress() {
    const bool has_space = application_.has_space();
    return {final_index_,
            application_.get_commit_position(),
            has_space,
            !has_space && application_.accepts_shrinking_writes(),
            is_blocked_ ? std::optional(application_.get_wait_progress()) : std::nullopt,
            is_preparing_discard_ && application_.prepare_discard(),
            executed_bytes_,
            application_.get_transferred_bytes(),
            application_.get_id_loss_count(),
            application_.get_position_conflict_index(),
            sent_progress_ && sent_progress_->final_index == final_index_
                ? sent_progress_->digest
                : application_.compute_committed_digest(),
            application_.needs_execution_pause()};
  }

  // Returns whether more than the committed prefix has changed.
  bool stage_changes() {
    const StorageProgress progress = make_progress();
    const bool has_changed_condition =
        !sent_progress_ || sent_progress_->has_space != progress.has_space ||
        sent_progress_->is_discard_prepared != progress.is_discard_prepared ||
        sent_progress_->needs_execution_pause != progress.needs_execution_pause ||
        sent_progress_->wait_progress != progress.wait_progress;
    if (std::exchange(sent_progress_, progress) != progress) stage_event(progress);

    StorageSummary summary{
        application_.get_checkpoint(),          application_.get_newest_digest(),
        application_.get_oldest_position(),     application_.get_transferred_checkpoint(),
        application_.propose_control_payload(), application_.get_log_save_index(),
        application_.get_foreign_end_index()};
    if (sent_summary_ && is_same_summary(*sent_summary_, summary)) return has_changed_condition;
    sent_summary_ = std::make_shared<const StorageSummary>(std::move(summary));
    stage_event(sent_summary_);
    return true;
  }

  template <typename Content>
  void stage_event(Content content) {
    queues_.events.get_staged().push_back({generation_, std::move(content)});
  }

  void flush_events() {
    if (queues_.events.flush()) wake_client_();
  }

  StorageQueues queues_;
  Application& application_;
  const std::function<void()> wake_client_;

  uint64_t generation_ = 0;
  // The entries after the executed index. They wait here, so that a blocked one holds up no
  // request.
  std::deque<StorageRequest::Execute> entries_;
  size_t prefetched_count_ = 0;
  // The first entries, for which the thread that prepares them is decided, and the others.
  size_t assigned_count_ = 0;
  uint64_t assigned_bytes_ = 0;
  uint64_t unassigned_bytes_ = 0;
  LogIndex executed_index_;
  uint64_t executed_bytes_ = 0;
  LogIndex final_index_;
  StorageRequest::Commit commit_;
  std::optional<StorageRequest::ConfirmLogExecution> confirmation_;
  Bytes results_;
  bool is_blocked_ = false;
  bool is_urgent_ = false;  // The last entry needed results.
  bool is_preparing_discard_ = false;
  bool has_failed_ = false;

  std::optional<StorageProgress> sent_progress_;
  std::shared_ptr<const StorageSummary> sent_summary_;
};

StorageServer::StorageServer(Application& application, std::function<void()> wake_client)
    : implementation_(std::make_unique<Implementation>(application, std::move(wake_client))) {}

StorageServer::~StorageServer() = default;

StorageQueues& StorageServer::get_queues() { return implementation_->get_queues(); }

ExecutionOutcome StorageServer::poll(MonotonicTime now) { return implementation_->poll(now); }

bool StorageServer::has_requests() const {
  return implementation_->get_queues().requests.has_messages();
}

}  // namespace cidrel
