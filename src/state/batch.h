#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/types.h"
#include "state/command.h"

// The payload and the results of a batch, both opaque to the protocol.
//
// A payload is a BatchHeader, then canonical commands, each with a varint length. The results are a
// BatchOutcome byte, then, if the batch was executed, one encoded reply for each command, each with
// a varint length.
//
// A command with a request ID may be followed by kDeferrableMarker. If its ID then collides with an
// earlier one (DedupIndex::find_collision), it has no effect, and its reply may be a Deferral.

namespace cidrel {

inline constexpr uint8_t kBatchFormatVersion = 2;

// Never the first byte of a command's length.
inline constexpr char kDeferrableMarker = 0;

// A reply of one byte, which differs from every ReplyShape. The proxy submits the command again.
enum class Deferral : uint8_t {
  kReading = 0x80,  // The leader is reading the ID's record from disk.
  kNewId,           // The ID is new, so the command takes effect once it is not deferrable.
};

enum class BatchKind : uint8_t {
  kNormal,
  kLookupOnly,  // A write is answered if its ID has committed, and otherwise gets NOSPACE.
  kControl,     // Proposed by the leader. The body is a DedupRetention.
};

struct BatchHeader {
  uint8_t version = kBatchFormatVersion;
  BatchKind kind = BatchKind::kNormal;
  // A recent committed position. IDs are judged against the deduplication window that ends there.
  Position known_position;
  // The proxy's wall clock in Unix microseconds, for LOG.READ WITHTIME. It affects no result.
  int64_t wall_time_us = 0;
  CIDREL_FIELDS(version, kind, known_position, wall_time_us)
};
inline constexpr size_t kBatchHeaderBytes = 18;

// Accumulates one payload.
class BatchBuilder {
 public:
  BatchBuilder() { clear(); }

  // Tells whether the payload and its results would stay within the given bounds.
  bool has_capacity_for(const CommandSpec& spec, size_t command_bytes, size_t max_payload_bytes,
                        size_t max_result_bytes) const;
  void add_command(const CommandSpec& spec, ByteView canonical);
  // For the last command, which has a request ID.
  void mark_deferrable() { payload_.push_back(kDeferrableMarker); }
  size_t get_command_count() const { return command_count_; }
  size_t get_payload_size() const { return payload_.size(); }

  // Returns the payload, which is valid until the next mutation.
  ByteView finish(const BatchHeader& header);
  void clear();

 private:
  Bytes payload_;
  size_t command_count_ = 0;
  size_t result_bytes_ = 0;
};

enum class BatchOutcome : uint8_t {
  kExecuted,
  // The known position is outside the deduplication window. This copy had no effect, but another
  // may have had: every command gets TIMEOUT, and the batch is never resubmitted.
  kVoid,
  // The payload's version is unknown, or the payload is malformed. No command had any effect.
  kMalformed,
};

// Replaces `replies` with views into `results`. Returns nothing if `results` is malformed.
std::optional<BatchOutcome> decode_batch_results(ByteView results, std::vector<ByteView>& replies);

inline std::optional<Deferral> decode_deferral(ByteView reply) {
  if (reply.size() != 1) return std::nullopt;
  const auto deferral = static_cast<Deferral>(reply.front());
  return deferral == Deferral::kReading || deferral == Deferral::kNewId ? std::optional(deferral)
                                                                        : std::nullopt;
}

// The bytes that a command of `spec` may add to the results of its batch.
size_t get_max_result_bytes(const CommandSpec& spec);

}  // namespace cidrel
