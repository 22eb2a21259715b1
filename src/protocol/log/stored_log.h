#pragma once

#include <algorithm>
#include <atomic>

#include "base/result.h"
#include "protocol/log/log_page.h"

namespace cidrel {

// The committed entries in a replica's log segments, by log index; see docs/write-ahead-log.md.
// Thread-safe. It may lack any range that the replica skipped by adopting a checkpoint.
class StoredLog {
 public:
  static constexpr LogIndex kRetainNothing{UINT64_MAX};

  virtual ~StoredLog() = default;

  // Blocks. Returns at least the entry at `first_index`, none after `last_index`, and no further
  // one once the page has `max_bytes`. It may end earlier. The page has been verified. The Error is
  // ENOENT if the entry is not stored, and EBADMSG if it is damaged.
  virtual Result<LogPage> read_page(LogIndex first_index, LogIndex last_index,
                                    size_t max_bytes) const = 0;

  // Blocks, but reads only the two ends of the range. Returns true if the entries are in sealed
  // segments, none of which is missing, truncated or known to be damaged.
  virtual bool has_whole_files(LogIndex first_index, LogIndex last_index) const = 0;

  // Each entry through this index that the running process has executed is on stable storage, and
  // readable until it is trimmed. It trails the commit point by at most 20 ms and a flush.
  LogIndex get_durable_index() const { return durable_index_; }
  void set_durable_index(LogIndex index) { durable_index_ = index; }

  // True from when the entries are given up until the storage has taken the request to discard
  // them.
  bool is_discarding() const { return is_discarding_; }
  void set_discarding(bool is_discarding) {
    is_discarding_.store(is_discarding, std::memory_order_release);
  }

  // Keeps the entries from `index` on, however large they are. Entries after the published
  // checkpoint are kept anyway. It is not durable: call it before the write-ahead log is opened.
  void retain_from(LogIndex index) {
    retained_index_ = index;
    if (index == kRetainNothing) last_retained_index_ = LogIndex();
  }
  LogIndex get_retained_index() const { return retained_index_; }
  // Raises the last index that retain_from() must keep. While that is 0, there is no such bound.
  // The log recycles the sealed segments after it.
  // Calls of both functions must not overlap.
  void retain_through(LogIndex index) {
    last_retained_index_ = std::max(last_retained_index_.load(), index);
  }
  LogIndex get_last_retained_index() const { return last_retained_index_; }

  // While this is set, the history replaces its references by compressed copies.
  bool is_space_low() const { return is_space_low_; }
  void set_space_low(bool is_space_low) { is_space_low_ = is_space_low; }
  // The free disk space that copies of entries must leave to the log and the checkpoints.
  uint64_t get_min_free_bytes() const { return min_free_bytes_; }
  void set_min_free_bytes(uint64_t byte_count) { min_free_bytes_ = byte_count; }

  // The disk space of the sealed segments that retain_from(`index`) keeps, padding included. A
  // segment is sealed once a checkpoint covers all its entries.
  virtual uint64_t count_sealed_bytes_from(LogIndex index) const = 0;
  // The bytes that this process has flushed, padding included. Compared with the growth of the
  // payloads, it tells how dense the log is.
  virtual uint64_t get_flushed_bytes() const = 0;

 private:
  std::atomic<bool> is_discarding_ = false;
  std::atomic<bool> is_space_low_ = false;
  std::atomic<LogIndex> durable_index_;
  std::atomic<LogIndex> retained_index_ = kRetainNothing;
  std::atomic<LogIndex> last_retained_index_;
  std::atomic<uint64_t> min_free_bytes_ = 0;
};

}  // namespace cidrel
