#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "base/types.h"

namespace cidrel {

inline constexpr size_t kMaxWalRecordBytes = size_t{2} << 20;

// The protocol's view of stable storage: an ordered sequence of opaque records. No call blocks.
// The owner starts the writes after each Replica::poll, and polls again when one completes.
class WriteAheadLog {
 public:
  virtual ~WriteAheadLog() = default;

  // Appends the record `header` + `body`. It succeeds even when has_capacity() is false.
  virtual WalSequence append(ByteView header, ByteView body) = 0;

  // Every record through this one may be acknowledged: it is on stable storage or, with
  // Durability::kMemory, it survives a process crash and its loss is reported as a gap.
  virtual WalSequence get_durable_sequence() const = 0;
  // Every record through this one is on stable storage, in either mode.
  virtual WalSequence get_flushed_sequence() const = 0;
  virtual WalSequence get_last_sequence() const = 0;
  // False with Durability::kMemory. Only latency depends on it.
  virtual bool is_flush_awaited() const { return true; }
  // Whether records arrive faster than the disk takes them.
  virtual bool has_backlog() const { return false; }
  // A moving average of the duration of one flush.
  virtual Duration get_flush_time() const = 0;

  // False while the disk is full or far behind. The replica then appends no payloads, and the log
  // keeps a reserve for its other records.
  virtual bool has_capacity() const = 0;
  // Whether has_capacity() is false because of `wal.max_bytes`, which only a release can change.
  virtual bool is_at_size_limit() const { return false; }
  // Raises that limit to `wal.catch_up_bytes`, as far as the disk and the memory allow. The usual
  // limit returns with a call with false, once the log is within it.
  virtual void extend_size_limit(bool /*is_needed*/) {}

  // No replay and no later chunk needs the records before `sequence`. A replay may start earlier.
  virtual void release_before(WalSequence sequence) = 0;
  // Keeps the released entries from `index` on readable, as far as the disk has room to spare.
  virtual void retain_for_peers(LogIndex /*index*/) {}
};

// Receives the stored records in order when the log is opened. All of them are durable by then.
class WalReplayHandler {
 public:
  virtual ~WalReplayHandler() = default;
  virtual void handle_record(WalSequence sequence, ByteView record) = 0;
  // Records that may have been acknowledged are lost here. Every later replay reports the gap at
  // the same offset, until a record after it has been released. A torn tail is not a gap.
  virtual void handle_gap() = 0;
};

}  // namespace cidrel
