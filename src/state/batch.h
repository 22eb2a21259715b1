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
// A payload is a BatchHeader, then BatchAttributes, then canonical commands, each with a varint
// length. The results are a BatchOutcome byte, then, if the batch was executed, one encoded reply
// for each command, each with a varint length.
//
// A command with a request ID may be followed by kDeferrableMarker. If its ID then collides with an
// earlier one (DedupIndex::find_collision), it has no effect, and its reply may be a Deferral.
//
// Commands may be preceded by a StreamSegment, which has a varint length like a command.
// So have the NewIdProof that may precede a write, and the BatchTrailer after the last command.

namespace cidrel {

inline constexpr uint8_t kBatchFormatVersion = 5;
inline constexpr uint8_t kOldestBatchVersionWithAttributes = 5;
// Earlier versions mark only the last command of a segment as deferrable, settle no deferrable
// retry, and have neither a NewIdProof nor a gap before a segment.
inline constexpr uint8_t kOldestBatchVersionWithPipelinedDeferral = 5;
// Versions 2 and 3 begin no LogBranch, and version 2 also lacks StreamSegment.
inline constexpr uint8_t kOldestBranchingBatchVersion = 4;
// Control batches through this version also have FirstExpiry::kImmediate.
inline constexpr uint8_t kLastBatchVersionWithoutTrailer = 3;
inline constexpr uint8_t kOldestBatchFormatVersion = 2;

// Never the first byte of a command's length.
inline constexpr char kDeferrableMarker = 0;

// The first byte of a reply. It differs from every ReplyShape. The proxy submits the command again.
enum class Deferral : uint8_t {
  kReading = 0x80,  // The leader is reading the ID's record from disk, or the entry is full.
  kNewId,           // The ID is new. NewIdProof::superseded_position follows, unless it is 0.
  kSkipped,         // An earlier command of the stream is not settled.
};

// Never an opcode.
inline constexpr char kSegmentMarker = 0;

// Says that the next `command_count` commands are consecutive ones of a stream: the commands of one
// pipelined connection, which take effect in sequence order (docs/pipelining.md).
struct StreamSegment {
  char marker = kSegmentMarker;
  uint64_t stream_id = 0;
  // The proxy raises it after a skip, so that a later copy of that segment is skipped too.
  uint32_t generation = 0;
  uint64_t first_sequence = 0;
  // Earlier commands were uncommitted. The segment is skipped unless they are settled.
  bool is_dependent = false;
  uint32_t command_count = 0;
  CIDREL_FIELDS(marker, stream_id, generation, first_sequence, is_dependent, command_count)
};
inline constexpr uint8_t kStreamSegmentBytes = 26;
// May follow the fields of a dependent StreamSegment. The proxy has answered this many commands
// just before `first_sequence`, so the segment depends on the command before those.
using SegmentGap = uint32_t;

// Says that an earlier batch got Deferral::kNewId for the next command. That command ignores the
// index's records through its batch's known position, so no replica searches a run for it.
struct NewIdProof {
  char marker = kSegmentMarker;
  Position superseded_position;  // See RequestRecord.
  CIDREL_FIELDS(marker, superseded_position)
};
inline constexpr uint8_t kNewIdProofBytes = 9;

// Without one, both fields count as 0.
struct BatchTrailer {
  char marker = kSegmentMarker;
  // This index had committed before any command of the batch was first submitted.
  LogIndex known_index;
  // The highest known position of an earlier batch that may still execute one of the commands, or
  // 0.
  Position deferred_position;
  CIDREL_FIELDS(marker, known_index, deferred_position)
};
inline constexpr uint8_t kBatchTrailerBytes = 17;

enum class BatchKind : uint8_t {
  kNormal,
  kLookupOnly,  // A write is answered if its ID has committed, and otherwise gets NOSPACE.
  // Proposed by the leader. The body is a DedupRetention, and maybe a ForcedExpiry. From version 5,
  // an IdPeriodEnd may follow both, which are then ignored.
  kControl,
  kSeal,  // Ends a generation. The body is the protocol's, and has no effect on the state.
};

struct BatchHeader {
  uint8_t version = kBatchFormatVersion;
  BatchKind kind = BatchKind::kNormal;
  // A recent committed position. IDs are classified against the deduplication window that ends
  // there.
  Position known_position;
  // The proxy's wall clock in Unix microseconds, for LOG.READ WITHTIME. It affects no result.
  int64_t wall_time_us = 0;
  CIDREL_FIELDS(version, kind, known_position, wall_time_us)
};
inline constexpr size_t kBatchHeaderBytes = 18;

// Identifies an executable with its state machine. See ProgramIdentity.
using ProgramFingerprint = uint64_t;
inline constexpr int kProgramFingerprintBits = 40;
inline constexpr ProgramFingerprint kBuiltinProgram = 0;  // The ledger of every release.

// Never the first byte of a command's length.
inline constexpr char kAttributeMarker = 0;
enum class AttributeTag : uint8_t { kProgram = 1, kExactSince };

// From this cluster version on, proxies log BatchAttributes::has_exact_since and kExtensionMarker.
inline constexpr uint32_t kExactSinceClusterVersion = 3;

// An earlier release has discarded request IDs, and has not recorded at which position.
inline constexpr Position kUnknownIdLossPosition{UINT64_MAX};

// An attribute at its default takes no bytes. Any other is kAttributeMarker, its AttributeTag and
// its value. A replica refuses a batch with an unknown tag, and stops at one in its log, so a new
// attribute needs no new batch version. A control batch has no attributes.
struct BatchAttributes {
  ProgramFingerprint program = kBuiltinProgram;  // That has logged the batch.
  // A SINCE beyond the tail counts as 0, and one after an expired record of its ID gets FORGOTTEN.
  // The first such batch bounds an unknown loss of request IDs (kUnknownIdLossPosition) by the
  // tail. Deferrable writes are deferred once their entry has large mutations. Its tag has no
  // value.
  bool has_exact_since = false;
};

// `reader` is just after `header`. Returns false for an unknown or truncated attribute.
inline bool read_batch_attributes(const BatchHeader& header, ByteReader& reader,
                                  BatchAttributes& attributes) {
  while (header.version >= kOldestBatchVersionWithAttributes && header.kind < BatchKind::kControl &&
         reader.get_remainder().starts_with(kAttributeMarker)) {
    reader.read_raw(sizeof(kAttributeMarker));
    AttributeTag tag = AttributeTag::kProgram;
    if (!reader.read(tag)) return false;
    if (tag == AttributeTag::kExactSince) {
      attributes.has_exact_since = true;
    } else if (tag != AttributeTag::kProgram || !reader.read(attributes.program)) {
      return false;
    }
  }
  return true;
}

// Returns nothing for a control batch, a malformed batch, or one whose version has no attributes.
inline std::optional<ProgramFingerprint> find_batch_program(ByteView payload) {
  ByteReader reader(payload);
  BatchHeader header;
  BatchAttributes attributes;
  if (!reader.read(header) || header.version < kOldestBatchVersionWithAttributes ||
      header.kind >= BatchKind::kControl || !read_batch_attributes(header, reader, attributes)) {
    return std::nullopt;
  }
  return attributes.program;
}

// Accumulates one payload.
class BatchBuilder {
 public:
  BatchBuilder() : BatchBuilder(BatchAttributes()) {}
  explicit BatchBuilder(const BatchAttributes& attributes);

  // Tells whether the payload and its results would stay within the given bounds, even if the
  // command begins a segment.
  bool has_capacity_for(const CommandSpec& spec, size_t command_bytes, size_t max_payload_bytes,
                        size_t max_result_bytes) const;
  void add_command(const CommandSpec& spec, ByteView canonical);
  // The commands that are added between these two calls form the segment.
  void begin_segment(const StreamSegment& segment, SegmentGap gap = 0);
  void end_segment();
  // For the last command, which has a request ID.
  void mark_deferrable() { payload_.push_back(kDeferrableMarker); }
  // Precedes a write that is not deferrable.
  void add_new_id_proof(const NewIdProof& proof);
  // Follows the last command.
  void add_trailer(const BatchTrailer& trailer);
  size_t get_command_count() const { return command_count_; }
  size_t get_payload_size() const { return payload_.size(); }

  // Returns the payload, which is valid until the next mutation.
  ByteView finish(const BatchHeader& header);
  void clear();

 private:
  Bytes payload_;
  size_t prefix_bytes_ = 0;  // Of the header and the attributes.
  size_t command_count_ = 0;
  size_t result_bytes_ = 0;
  size_t segment_end_offset_ = 0;  // Follows the last StreamSegment.
  size_t segment_first_command_ = 0;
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
  if (reply.empty()) return std::nullopt;
  const auto deferral = static_cast<Deferral>(reply.front());
  return deferral >= Deferral::kReading && deferral <= Deferral::kSkipped ? std::optional(deferral)
                                                                          : std::nullopt;
}

// `reply` begins with Deferral::kNewId.
inline Position decode_superseded_position(ByteView reply) {
  return decode_value<Position>(reply.substr(sizeof(Deferral))).value_or(Position());
}

// The bytes that a command of `spec` may add to the results of its batch. Replicas admit no batch
// whose sum exceeds kMaxResultBytes. Through version 3, such a batch is malformed.
size_t get_max_result_bytes(const CommandSpec& spec);

}  // namespace cidrel
