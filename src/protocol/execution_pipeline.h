#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "base/handoff_mutex.h"
#include "base/prefetch.h"
#include "protocol/application.h"

namespace cidrel {

// Connects the ordering side of a replica to its Application, so that another thread can execute
// while this one orders and votes (journal/execution-thread.md). It starts no thread itself: the
// owner calls execute_slice() wherever and whenever it likes.
//
// Entries pass through a ring without locks. Every call of the application is made under one mutex,
// which the ordering side takes only for rare operations.
class ExecutionPipeline {
 public:
  // What the application publishes for the ordering side's periodic work.
  struct Summary {
    CheckpointPoint checkpoint;
    std::deque<StateDigest> digests;  // The newest last.
  };

  // `application_mutex` also guards the owner's other uses of the application.
  ExecutionPipeline(Application& application, HandoffMutex& application_mutex);

  // ---- The execution side. The caller holds the mutex.

  // Executes and commits a bounded part of what was submitted. Returns whether anything advanced.
  // Calls `announce_results`, unless it is empty, as soon as an entry's results can be collected.
  bool execute_slice(const std::function<void()>& announce_results = {});

  // ---- Any thread

  // Whether execute_slice() has anything to do, apart from retrying a blocked entry.
  bool has_work() const;
  bool is_blocked() const { return is_blocked_.load(std::memory_order_relaxed); }
  uint64_t get_wait_progress() const { return wait_progress_.load(std::memory_order_relaxed); }
  LogIndex get_submitted_index() const { return submitted_index_.load(std::memory_order_acquire); }
  LogIndex get_executed_index() const { return executed_index_.load(std::memory_order_acquire); }
  // The newest entry that the application has made final.
  LogIndex get_final_index() const { return final_index_.load(std::memory_order_acquire); }
  Position get_commit_position() const { return commit_position_.load(std::memory_order_relaxed); }
  bool has_space() const { return has_space_.load(std::memory_order_relaxed); }

  // ---- The ordering side

  bool has_capacity() const { return get_submitted_index() - collected_index_ < slots_.size(); }
  // `point` follows the submitted index.
  void submit(const LogPoint& point, const SharedBytes& payload, bool needs_results);
  // Entries through `index` become final once they are executed.
  void set_commit_point(LogIndex index, View view);
  LogIndex get_collected_index() const { return collected_index_; }
  // Returns the results of the entry after the collected index, which must have been executed.
  Bytes collect_results();
  const Summary& get_summary();

  // Calls `function(Application&)` unless the application is in use. For calls that are repeated.
  template <typename Function>
  void try_call(Function function) {
    if (const std::unique_lock lock(application_mutex_, std::try_to_lock); lock) {
      function(application_);
    }
  }
  // Like Application::take_transferred_checkpoint, but may return nothing while it is in use.
  std::optional<CheckpointPoint> try_take_transferred_checkpoint();
  // These two wait for the current slice. The first returns the number of entries undone.
  uint64_t roll_back(LogIndex index);
  void discard_state();

 private:
  struct Slot {
    LogPoint point;
    SharedBytes payload;
    bool needs_results = false;
    Bytes results;
  };

  Slot& get_slot(LogIndex index) { return slots_[index.value % slots_.size()]; }
  void prefetch_entries(LogIndex executed_index, LogIndex submitted_index, uint64_t max_bytes);
  void drop_entries_after(LogIndex index);
  void restart_at(LogIndex index);
  void publish_state();

  Application& application_;
  HandoffMutex& application_mutex_;
  std::vector<Slot> slots_;

  // Written by the ordering side.
  alignas(kCacheLineBytes) std::atomic<LogIndex> submitted_index_;
  std::atomic<LogIndex> commit_point_;
  std::atomic<View> commit_view_;
  alignas(kCacheLineBytes) LogIndex collected_index_;
  Summary ordering_summary_;

  // Written under the mutex.
  alignas(kCacheLineBytes) std::atomic<LogIndex> executed_index_;
  std::atomic<LogIndex> final_index_;
  std::atomic<Position> commit_position_;
  std::atomic<bool> has_space_ = true;
  std::atomic<bool> is_blocked_ = false;
  std::atomic<uint64_t> wait_progress_ = 0;
  std::atomic<bool> is_summary_changed_ = false;
  alignas(kCacheLineBytes) LogIndex prefetched_index_;
  bool is_urgent_ = false;  // The last entry needed results.
  std::mutex summary_mutex_;
  Summary summary_;
};

}  // namespace cidrel
