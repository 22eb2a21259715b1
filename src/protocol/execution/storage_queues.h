#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <variant>

#include "base/prefetch.h"
#include "protocol/execution/storage_client.h"

// All that passes between a replica's ordering thread and its execution thread.

namespace cidrel {

struct StorageRequest {
  struct Execute {
    LogPoint point;
    SharedBytes payload;
    bool needs_results = false;
  };
  // Entries through `index` become final once they are executed.
  struct Commit {
    LogIndex index;
    View view;
  };
  struct RollBack {
    LogIndex index;
  };
  struct Checkpoint {};
  struct Transfer {
    LogIndex minimum_index;
    std::vector<ReplicaIndex> sources;
    Position max_gap_position;
    bool is_log_empty = false;
    Position last_held_position;
  };
  // See Application::confirm_log_execution().
  struct ConfirmLogExecution {
    LogIndex save_index;
    LogIndex executed_index;
  };
  // Execution continues after the transferred checkpoint at `index`.
  struct Adopt {
    LogIndex index;
  };
  struct StageReplacement {
    LogIndex minimum_index;
    std::vector<ReplicaIndex> sources;
  };
  struct PrepareDiscard {};
  struct CancelDiscard {};
  struct Discard {};
  struct RequireIdLoss {
    uint32_t count = 0;
    std::vector<ReplicaIndex> sources;
  };

  uint64_t generation = 0;  // Each RollBack, Adopt and Discard begins a new one.
  std::variant<Checkpoint, Execute, Commit, RollBack, Transfer, ConfirmLogExecution, Adopt,
               StageReplacement, PrepareDiscard, CancelDiscard, Discard, RequireIdLoss>
      content;
};

struct StorageEvent {
  // Covers the entries before `index` too, unless they have results.
  struct Executed {
    LogIndex index;
    // Small results are inline, since freeing another thread's memory takes a lock in malloc.
    absl::InlinedVector<char, 96> results;
  };

  uint64_t generation = 0;  // Of the newest request that had been handled.
  std::variant<Executed, StorageProgress, std::shared_ptr<const StorageSummary>, Error> content;
};

// A bounded queue from one thread to another. The producer stages messages and flushes them
// together, because each update of the shared indexes moves a cache line between cores.
template <typename Message>
class StagedQueue {
 public:
  static constexpr size_t kCapacity = 2 * StorageClient::kMaxPendingEntries;

  // ---- The producer
  std::vector<Message>& get_staged() { return staged_; }
  // Whether the last flush left messages staged. The producer must then stop adding work.
  bool is_full() const { return is_full_; }
  // Returns whether the consumer has new messages.
  bool flush() {
    if (staged_.empty()) return false;
    const auto end =
        queue_.push(std::move_iterator(staged_.begin()), std::move_iterator(staged_.end())).base();
    const bool has_pushed = end != staged_.begin();
    staged_.erase(staged_.begin(), end);
    is_full_ = !staged_.empty();
    return has_pushed;
  }

  // ---- The consumer
  bool has_messages() const { return queue_.read_available() > 0; }
  template <typename Handler>
  size_t consume_messages(Handler handle_message) {
    return queue_.consume_all(handle_message);
  }

 private:
  alignas(kCacheLineBytes)
      boost::lockfree::spsc_queue<Message, boost::lockfree::capacity<kCapacity>> queue_;
  alignas(kCacheLineBytes) std::vector<Message> staged_;
  bool is_full_ = false;
};

struct StorageQueues {
  StagedQueue<StorageRequest> requests;
  StagedQueue<StorageEvent> events;
  std::function<bool(ByteView)> accepts_payload = [](ByteView) {
    return true;
  };  // See Application.
  std::function<uint64_t(ByteView)> count_max_writes = [](ByteView payload) {
    return payload.size();
  };  // Likewise.
};

}  // namespace cidrel
