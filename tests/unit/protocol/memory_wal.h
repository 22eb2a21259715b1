#pragma once

#include <vector>

#include "protocol/log/wal_replay.h"

namespace cidrel {

// A write-ahead log in memory, whose records can be replayed up to any sequence.
class MemoryWal : public WriteAheadLog {
 public:
  WalSequence append(ByteView header, ByteView body) override {
    records_.push_back(Bytes(header).append(body));
    return get_last_sequence();
  }
  WalSequence get_durable_sequence() const override { return get_last_sequence(); }
  Duration get_flush_time() const override { return {}; }
  WalSequence get_flushed_sequence() const override { return get_last_sequence(); }
  WalSequence get_last_sequence() const override { return {records_.size()}; }
  bool has_capacity() const override { return true; }
  void release_before(WalSequence sequence) override { first_sequence_ = sequence; }

  RestoredReplica replay_through(WalSequence last, const CheckpointPoint& checkpoint = {}) const {
    WalReplay replay(checkpoint);
    for (WalSequence sequence = first_sequence_; sequence <= last; ++sequence) {
      replay.handle_record(sequence, records_[sequence.value - 1]);
    }
    return *replay.finish();
  }

 private:
  std::vector<Bytes> records_;
  WalSequence first_sequence_{1};
};

}  // namespace cidrel
