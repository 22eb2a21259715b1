#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "base/log_point.h"

namespace cidrel {

class BatchPool;

// A payload that the replica holds. It stays in its pool for as long as anything refers to it.
class Batch : public std::enable_shared_from_this<Batch> {
 public:
  Batch(BatchPool& pool, BatchId batch_id, ByteView bytes)
      : id(batch_id), payload(std::make_shared<const Bytes>(bytes)), pool_(pool) {}
  Batch(const Batch&) = delete;
  Batch& operator=(const Batch&) = delete;
  ~Batch();

  // An estimate of the memory that the batch and a log entry for it occupy.
  uint64_t get_memory_bytes() const { return payload->size() + 320; }

  const BatchId id;
  const SharedBytes payload;
  // The newest write-ahead log record with the payload, or 0.
  WalSequence payload_sequence;
  // The newest key under which the batch is in the early buffer or the log.
  std::optional<OrderKey> key;
  // These replicas get the payload from the leader, and send the proxy no acknowledgement. For a
  // batch group, that is all of them. A follower knows only its own bit.
  uint8_t skipped_replicas = 0;
  bool is_in_late_buffer = false;
  bool was_synced = false;  // Since it last entered the late buffer.

 private:
  BatchPool& pool_;
};

using BatchPointer = std::shared_ptr<Batch>;

// Finds batches by ID. It must outlive them. A B-tree never stalls to rehash, and each proxy
// inserts at one end of its own key range.
class BatchPool {
 public:
  BatchPointer find(BatchId id) const {
    const auto found = batches_.find(id);
    return found == batches_.end() ? nullptr : found->second->shared_from_this();
  }

  // Returns the batch with `id`, which is created from `payload` if it is new.
  BatchPointer intern(BatchId id, ByteView payload) {
    const auto [slot, is_new] = batches_.try_emplace(id, nullptr);
    if (!is_new) return slot->second->shared_from_this();
    auto batch = std::make_shared<Batch>(*this, id, payload);
    slot->second = batch.get();
    return batch;
  }

 private:
  friend class Batch;
  absl::btree_map<BatchId, Batch*> batches_;
};

inline Batch::~Batch() { pool_.batches_.erase(id); }

}  // namespace cidrel
