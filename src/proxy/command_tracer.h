#pragma once

#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/hash.h"
#include "base/time.h"
#include "state/command_table.h"

namespace cidrel {

// When a command passed each point of a proxy, on the proxy's monotonic clock.
struct CommandTrace {
  uint64_t id_hash = 0;  // compute_checksum() of the request ID.
  MonotonicTime arrival_time;
  MonotonicTime submit_time;
  MonotonicTime commit_time;
  Duration reply_delay{};  // Of the reply that decided the commit.
};

// Records traces of a sample of the committed writes, for the stage breakdown of `cidrel bench`.
// The sample depends on the request IDs alone, so a client can choose the same one. It is off until
// an administrative call turns it on, and turns itself off when it is full.
class CommandTracer {
 public:
  static constexpr size_t kMaxTraceCount = 32768;

  static bool is_sampled(uint64_t id_hash, uint64_t sample_interval) {
    return id_hash % sample_interval == 0;
  }

  // Returns the traces so far, and goes on with one write in `sample_interval`, or none with 0.
  std::vector<CommandTrace> restart_tracing(uint64_t sample_interval) {
    sample_interval_ = sample_interval;
    complete_count_ = 0;
    return std::exchange(traces_, {});
  }

  // `canonical` is the command that `trace` describes. This fills in `id_hash`.
  void record_commit(const CommandTable& commands, ByteView canonical, CommandTrace trace) {
    if (sample_interval_ == 0 || traces_.size() == kMaxTraceCount) return;
    // Decoding is slow, so it follows the sampling. A write starts with its opcode and request ID.
    Opcode opcode = 0;
    ByteView request_id;
    if (!ByteReader(canonical).read(opcode, request_id)) return;
    trace.id_hash = compute_checksum(request_id);
    if (is_sampled(trace.id_hash, sample_interval_) &&
        commands.decode_command(canonical, command_) && command_.spec->is_write()) {
      traces_.push_back(trace);
    }
  }

  // Completes the traces of the commits that a reply has just decided.
  void record_reply(Duration delay) {
    while (complete_count_ < traces_.size()) traces_[complete_count_++].reply_delay = delay;
  }

 private:
  size_t complete_count_ = 0;
  uint64_t sample_interval_ = 0;
  std::vector<CommandTrace> traces_;
  ParsedCommand command_;
};

// The administrative method `trace` carries each trace as an array of these numbers.
using CommandTraceWords = std::array<uint64_t, sizeof(CommandTrace) / sizeof(uint64_t)>;

}  // namespace cidrel
