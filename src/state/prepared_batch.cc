#include "state/prepared_batch.h"

#include "base/prefetch.h"
#include "protocol/types/batch_group.h"
#include "protocol/types/leader_payload.h"
#include "protocol/types/options.h"
#include "state/id_time.h"

namespace cidrel {
namespace {

static_assert(static_cast<char>(BatchKind::kControl) == kControlPayloadKind);
static_assert(static_cast<char>(BatchKind::kSeal) == kSealPayloadKind &&
              kSealHeader.size() == kBatchHeaderBytes);

// Another core wrote the payload, and each command's address depends on the previous command.
constexpr size_t kPrefetchBytes = 2048;

class HintCollector final : public KeyPrefetcher {
 public:
  explicit HintCollector(PreparedBatch& batch) : batch_(batch) {}

  void prefetch_key(ByteView key) override { batch_.keys.emplace_back(key.data(), key.size()); }
  void prefetch_pinned(ByteView request_id) override { add_pin(request_id, std::nullopt); }
  void prefetch_pinned_and_key(ByteView request_id, uint8_t key_offset) override {
    add_pin(request_id, key_offset);
  }

 private:
  void add_pin(ByteView request_id, std::optional<uint8_t> key_offset) {
    batch_.pin_ids.emplace_back(request_id.data(), request_id.size());
    batch_.pin_key_offsets.push_back(key_offset);
  }

  PreparedBatch& batch_;
};

bool is_new_id_proof(const PreparedMember& member, ByteView element) {
  return element.size() == kNewIdProofBytes && element.starts_with(kSegmentMarker) &&
         member.has_pipelined_deferral();
}

std::optional<PreparedSegment> decode_segment(const PreparedMember& member, ByteView element,
                                              size_t first_command) {
  PreparedSegment prepared{.first_command = first_command};
  ByteReader reader(element);
  if (reader.read(prepared.segment) && !reader.get_remainder().empty() &&
      member.has_pipelined_deferral()) {
    reader.read(prepared.gap);
  }
  if (!reader.is_ok() || !reader.get_remainder().empty() || prepared.segment.command_count == 0)
    return std::nullopt;
  return prepared;
}

}  // namespace

bool has_unknown_command(const CommandTable& commands, ByteView payload) {
  ByteReader reader(payload);
  BatchHeader header;
  if (!reader.read(header) || header.version <= kLastBatchVersionWithoutTrailer) return false;
  if (header.version > kBatchFormatVersion) return true;
  if (header.kind >= BatchKind::kControl) return false;
  if (BatchAttributes attributes; !read_batch_attributes(header, reader, attributes)) return true;
  ParsedCommand command;
  size_t result_bytes = sizeof(BatchOutcome);
  for (ByteView canonical; !reader.get_remainder().empty() && reader.read(canonical);) {
    if (canonical.starts_with(kSegmentMarker)) continue;
    if (!commands.decode_command(canonical, command)) return true;
    result_bytes += get_max_result_bytes(*command.spec);
    if (command.spec->has_request_id() && reader.get_remainder().starts_with(kDeferrableMarker)) {
      reader.read_raw(sizeof(kDeferrableMarker));
    }
  }
  return result_bytes > kMaxResultBytes;
}

uint64_t count_max_commands(ByteView payload) {
  ByteReader reader(payload);
  BatchHeader header;
  BatchAttributes attributes;
  if (!reader.read(header) || header.version != kBatchFormatVersion ||
      !read_batch_attributes(header, reader, attributes)) {
    return payload.size();
  }
  if (header.kind >= BatchKind::kControl) return 0;
  uint64_t count = 0;
  // A kDeferrableMarker reads as an empty element.
  for (ByteView element; !reader.get_remainder().empty() && reader.read(element);)
    count += !element.empty() && !element.starts_with(kSegmentMarker);
  return count;
}

void BatchPreparer::prepare_batch(const SharedBytes& payload, PreparedBatch& batch) {
  batch.payload = payload;
  batch.commands = {};
  batch.members.clear();
  batch.segments.clear();
  batch.has_unknown_command = false;
  truncate_hints({}, batch);
  if (is_batch_group(*payload)) {
    prefetch_bytes(ByteView(*payload).substr(0, kPrefetchBytes));
    ByteReader reader(ByteView(*payload).substr(sizeof(kBatchGroupMarker)));
    while (!reader.get_remainder().empty() && batch.members.size() < kMaxGroupMembers) {
      add_member(reader.read_raw(reader.read_varint()), batch);
    }
  } else {
    add_member(*payload, batch);
  }

  hasher_.hash_request_ids(request_ids_, batch.request_keys);
  hasher_.hash_table_keys(batch.keys, batch.key_hashes);
  hash_pin_ids(batch);
  hasher_.fingerprint_commands(request_commands_, batch.fingerprints);
  for (const uint32_t index : wildcard_indexes_) batch.fingerprints[index] = 0;
}

// A command that pins a value names its own request ID, whose key is known already.
void BatchPreparer::hash_pin_ids(PreparedBatch& batch) {
  batch.pin_keys.resize(batch.pin_ids.size());
  other_pin_ids_.clear();
  other_pin_indexes_.clear();
  for (const PreparedCommand& command : batch.commands) {
    for (uint32_t index = command.begin.pins; index < command.end.pins; ++index) {
      if (command.begin.requests < command.end.requests &&
          is_same_view(batch.pin_ids[index], request_ids_[command.begin.requests])) {
        batch.pin_keys[index] = batch.request_keys[command.begin.requests];
      } else {
        other_pin_ids_.push_back(batch.pin_ids[index]);
        other_pin_indexes_.push_back(index);
      }
    }
  }
  hasher_.hash_request_ids(other_pin_ids_, other_pin_keys_);
  for (size_t index = 0; index < other_pin_keys_.size(); ++index) {
    batch.pin_keys[other_pin_indexes_[index]] = other_pin_keys_[index];
  }
}

HintCounts BatchPreparer::count_hints(const PreparedBatch& batch) const {
  return {static_cast<uint32_t>(request_ids_.size()), static_cast<uint32_t>(batch.keys.size()),
          static_cast<uint32_t>(batch.pin_ids.size())};
}

void BatchPreparer::truncate_hints(HintCounts counts, PreparedBatch& batch) {
  batch.is_deferrable.resize(counts.requests);
  batch.id_times.resize(counts.requests);
  std::erase_if(batch.verified_keys,
                [&](const VerifiedKey& key) { return key.key_index >= counts.requests; });
  request_ids_.resize(counts.requests);
  request_commands_.resize(counts.requests);
  std::erase_if(wildcard_indexes_, [&](uint32_t index) { return index >= counts.requests; });
  batch.keys.resize(counts.keys);
  batch.pin_ids.resize(counts.pins);
  batch.pin_key_offsets.resize(counts.pins);
}

void BatchPreparer::add_member(ByteView payload, PreparedBatch& batch) {
  const HintCounts previous_counts = count_hints(batch);
  PreparedMember& member = batch.members.emplace_back();
  member.first_command = batch.commands.size();
  member.first_segment = batch.segments.size();
  member.is_well_formed = parse_member(payload, member, batch);
  if (!member.is_well_formed) {
    batch.has_unknown_command |= has_unknown_command(commands_, payload);
    member.command_count = 0;
    truncate_hints(previous_counts, batch);
  }
  batch.commands = {batch.command_storage.data(), member.first_command + member.command_count};
}

bool BatchPreparer::parse_member(ByteView payload, PreparedMember& member, PreparedBatch& batch) {
  size_t prefetched_bytes = 0;
  const auto prefetch_payload = [&](size_t end_offset) {
    for (end_offset = std::min(end_offset, payload.size()); prefetched_bytes < end_offset;
         prefetched_bytes += kCacheLineBytes) {
      prefetch_line(payload.data() + prefetched_bytes);
    }
  };
  prefetch_payload(kPrefetchBytes);

  ByteReader reader(payload);
  if (!reader.read(member.header) || member.header.version < kOldestBatchFormatVersion ||
      member.header.version > kBatchFormatVersion || member.header.kind > BatchKind::kSeal) {
    return false;
  }
  if (member.header.kind == BatchKind::kSeal) return true;
  if (member.header.kind == BatchKind::kControl) {
    if (reader.read(member.retention) && !reader.get_remainder().empty() &&
        member.header.version > kLastBatchVersionWithoutTrailer) {
      reader.read(member.forced_expiry.emplace());
    }
    if (reader.is_ok() && !reader.get_remainder().empty() && member.has_pipelined_deferral()) {
      member.period_end = reader.get_remainder();
      return decode_value<IdPeriodEnd>(member.period_end).has_value();
    }
    return reader.is_ok() && reader.get_remainder().empty();
  }
  if (!read_batch_attributes(member.header, reader, member.attributes)) return false;
  HintCollector collector(batch);
  size_t segment_end = 0;  // Follows the last command of the last segment.
  size_t result_bytes = sizeof(BatchOutcome);
  constexpr size_t kLostResultBytes = 2;  // A length, and ReplyShape::kLost.
  size_t least_result_bytes = result_bytes;
  HintCounts counts = count_hints(batch);
  for (; !reader.get_remainder().empty(); ++member.command_count) {
    if (member.command_count % 4 == 0) {
      prefetch_payload(payload.size() - reader.get_remainder().size() + kPrefetchBytes);
    }
    const size_t index = member.first_command + member.command_count;
    if (index == batch.command_storage.size()) batch.command_storage.emplace_back();
    PreparedCommand& command = batch.command_storage[index];
    ByteView canonical = reader.read_raw(reader.read_varint());
    if (canonical.starts_with(kSegmentMarker) && !is_new_id_proof(member, canonical)) {
      if (member.header.version > kLastBatchVersionWithoutTrailer &&
          canonical.size() == kBatchTrailerBytes && reader.get_remainder().empty()) {
        ByteReader(canonical).read(member.trailer);
        break;
      }
      const std::optional<PreparedSegment> prepared = decode_segment(member, canonical, index);
      if (!prepared || index < segment_end) return false;
      segment_end = index + prepared->segment.command_count;
      batch.segments.push_back(*prepared);
      ++member.segment_count;
      canonical = reader.read_raw(reader.read_varint());
    }
    const bool has_proof = is_new_id_proof(member, canonical);
    if (has_proof) [[unlikely]] {
      NewIdProof proof;
      ByteReader(canonical).read(proof);
      batch.verified_keys.push_back(
          {counts.requests, member.header.known_position, proof.superseded_position});
      member.has_new_id_proof = true;
      canonical = reader.read_raw(reader.read_varint());
    }
    if (!reader.is_ok() || !commands_.decode_command(canonical, command.parsed)) return false;
    const CommandSpec& spec = *command.parsed.spec;
    if (has_proof && (!spec.is_write() || reader.get_remainder().starts_with(kDeferrableMarker)))
      return false;
    result_bytes += get_max_result_bytes(spec);
    least_result_bytes += spec.has_request_id() ? get_max_result_bytes(spec) : kLostResultBytes;
    if (least_result_bytes > kMaxResultBytes) return false;
    if (result_bytes > kMaxResultBytes) {
      // Replicas admit no such batch, but those of earlier releases did, and then skipped it.
      if (member.header.version <= kLastBatchVersionWithoutTrailer) return false;
      member.exceeds_result_bound = true;
    }
    command.canonical = canonical;
    command.begin = counts;
    if (spec.has_request_id()) {
      if (!spec.is_write() || spec.opcode == kRequestCancelOpcode) {
        wildcard_indexes_.push_back(counts.requests);
      }
      const bool is_deferrable = reader.get_remainder().starts_with(kDeferrableMarker);
      reader.read_raw(is_deferrable ? sizeof(kDeferrableMarker) : 0);
      batch.is_deferrable.push_back(is_deferrable ? 1 : 0);
      batch.id_times.push_back(parse_id_time(command.parsed.request_id));
      request_ids_.emplace_back(command.parsed.request_id.data(), command.parsed.request_id.size());
      canonical = strip_extension_marker(canonical);
      request_commands_.emplace_back(canonical.data(), canonical.size());
    }
    if (spec.opcode >= kFirstApplicationOpcode) {
      commands_.get_state_machine().prefetch_keys(command.parsed, collector);
    }
    command.end = counts = count_hints(batch);
  }
  return segment_end <= member.first_command + member.command_count;
}

}  // namespace cidrel
