#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "state/batch.h"
#include "state/command_table.h"
#include "state/dedup_window.h"
#include "state/key_hasher.h"

namespace cidrel {

inline bool is_same_view(ByteView left, ByteView right) {
  return left.data() == right.data() && left.size() == right.size();
}

// Sizes of the arrays of a PreparedBatch.
struct HintCounts {
  uint32_t requests = 0;
  uint32_t keys = 0;
  uint32_t pins = 0;
};

struct alignas(kCacheLineBytes) PreparedCommand {
  ByteView canonical;
  HintCounts begin;  // The command's elements of each array are [begin, end).
  HintCounts end;
  ParsedCommand parsed;
};

// One proxy's batch within a log entry.
struct PreparedMember {
  bool is_well_formed = false;  // Otherwise it has no commands.
  // Its program had smaller reply bounds. The results of its reads might not fit a message.
  bool exceeds_result_bound = false;
  bool has_new_id_proof = false;
  BatchHeader header;
  BatchAttributes attributes;
  DedupRetention retention;                   // Of a control batch.
  std::optional<ForcedExpiry> forced_expiry;  // Likewise.
  ByteView period_end;                        // Likewise: a valid IdPeriodEnd, or empty.
  BatchTrailer trailer;
  size_t first_command = 0;
  size_t command_count = 0;
  size_t first_segment = 0;
  size_t segment_count = 0;

  bool has_pipelined_deferral() const {
    return header.version >= kOldestBatchVersionWithPipelinedDeferral;
  }
};

struct PreparedSegment {
  StreamSegment segment;
  SegmentGap gap = 0;
  size_t first_command = 0;
};

// The part of executing a batch or a batch group that does not depend on the state: validation and
// hashing.
struct PreparedBatch {
  SharedBytes payload;
  std::vector<PreparedMember> members;        // Exactly one, unless the payload is a group.
  std::span<const PreparedCommand> commands;  // Of all members.
  std::vector<PreparedSegment> segments;
  bool has_unknown_command = false;  // In any member.

  // One element for each command that has a request ID.
  std::vector<DedupKey> request_keys;
  std::vector<uint8_t> is_deferrable;
  std::vector<IdTime> id_times;
  // 0 for REQUEST.GET and REQUEST.CANCEL, which match every command.
  std::vector<uint64_t> fingerprints;
  // One element for each NewIdProof, in order.
  std::vector<VerifiedKey> verified_keys;
  // The table keys that the commands will probably use.
  std::vector<ByteView> keys;
  std::vector<uint64_t> key_hashes;
  // The requests whose pinned values they will probably use.
  std::vector<ByteView> pin_ids;
  std::vector<DedupKey> pin_keys;
  std::vector<std::optional<uint8_t>> pin_key_offsets;  // See prefetch_pinned_and_key().

  std::vector<PreparedCommand> command_storage;  // Never shrinks, so it is initialized only once.
};

// Tells whether `payload`, which is one batch, is malformed for a reason that depends on the
// program: its version, an attribute, or a command's declaration or validation. It is false before
// version 4, since replicas then let such a batch commit without effect.
bool has_unknown_command(const CommandTable& commands, ByteView payload);
// An upper bound on the number of commands in `payload`, which is one batch.
uint64_t count_max_commands(ByteView payload);

class BatchPreparer {
 public:
  BatchPreparer(const CommandTable& commands, const KeyHasher& hasher)
      : commands_(commands), hasher_(hasher) {}

  // Overwrites `batch`, and reuses its memory.
  void prepare_batch(const SharedBytes& payload, PreparedBatch& batch);

 private:
  void add_member(ByteView payload, PreparedBatch& batch);
  bool parse_member(ByteView payload, PreparedMember& member, PreparedBatch& batch);
  HintCounts count_hints(const PreparedBatch& batch) const;
  void truncate_hints(HintCounts counts, PreparedBatch& batch);
  void hash_pin_ids(PreparedBatch& batch);

  const CommandTable& commands_;
  const KeyHasher& hasher_;
  // One element for each command that has a request ID.
  std::vector<ByteView> request_ids_;
  std::vector<ByteView> request_commands_;
  std::vector<uint32_t> wildcard_indexes_;  // Of the requests whose fingerprint is 0.
  // One element for each of `pin_ids` that is not its command's request ID.
  std::vector<ByteView> other_pin_ids_;
  std::vector<uint32_t> other_pin_indexes_;
  std::vector<DedupKey> other_pin_keys_;
};

}  // namespace cidrel
