#pragma once

#include "protocol/log/write_ahead_log.h"

namespace cidrel {

// Every record is durable at once, and is passed to `replay` while that is set.
class InstantWal : public WriteAheadLog {
 public:
  InstantWal() = default;
  explicit InstantWal(WalSequence last_sequence) : sequence_(last_sequence) {}

  WalSequence append(ByteView header, ByteView body) override {
    ++sequence_;
    if (replay != nullptr) replay->handle_record(sequence_, Bytes(header).append(body));
    return sequence_;
  }
  WalSequence get_durable_sequence() const override { return sequence_; }
  Duration get_flush_time() const override { return {}; }
  WalSequence get_flushed_sequence() const override { return sequence_; }
  WalSequence get_last_sequence() const override { return sequence_; }
  bool has_capacity() const override { return true; }
  void release_before(WalSequence) override {}

  WalReplayHandler* replay = nullptr;

 private:
  WalSequence sequence_;
};

}  // namespace cidrel
