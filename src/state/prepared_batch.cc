#include "state/prepared_batch.h"

#include "base/prefetch.h"
#include "protocol/options.h"

namespace cidrel {
namespace {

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

}  // namespace

void BatchPreparer::prepare_batch(const SharedBytes& payload, PreparedBatch& batch) {
  batch.payload = payload;
  batch.commands = {};
  batch.is_deferrable.clear();
  batch.keys.clear();
  batch.pin_ids.clear();
  batch.pin_key_offsets.clear();
  request_ids_.clear();
  request_commands_.clear();
  wildcard_indexes_.clear();
  batch.is_well_formed = parse_payload(batch);
  if (!batch.is_well_formed) request_ids_.clear();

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

bool BatchPreparer::parse_payload(PreparedBatch& batch) {
  // Another core wrote the payload, and each command's address depends on the previous command.
  constexpr size_t kPrefetchBytes = 2048;
  const ByteView payload = *batch.payload;
  size_t prefetched_bytes = 0;
  const auto prefetch_payload = [&](size_t end_offset) {
    for (end_offset = std::min(end_offset, payload.size()); prefetched_bytes < end_offset;
         prefetched_bytes += kCacheLineBytes) {
      prefetch_line(payload.data() + prefetched_bytes);
    }
  };
  prefetch_payload(kPrefetchBytes);

  ByteReader reader(payload);
  if (!reader.read(batch.header) || batch.header.version != kBatchFormatVersion ||
      batch.header.kind > BatchKind::kControl) {
    return false;
  }
  if (batch.header.kind == BatchKind::kControl) {
    return reader.read(batch.retention) && reader.get_remainder().empty();
  }
  HintCollector collector(batch);
  size_t result_bytes = sizeof(BatchOutcome);
  size_t command_count = 0;
  HintCounts counts;
  for (; !reader.get_remainder().empty(); ++command_count) {
    if (command_count % 4 == 0) {
      prefetch_payload(payload.size() - reader.get_remainder().size() + kPrefetchBytes);
    }
    if (command_count == batch.command_storage.size()) batch.command_storage.emplace_back();
    PreparedCommand& command = batch.command_storage[command_count];
    const ByteView canonical = reader.read_raw(reader.read_varint());
    if (!reader.is_ok() || !commands_.decode_command(canonical, command.parsed)) return false;
    const CommandSpec& spec = *command.parsed.spec;
    result_bytes += get_max_result_bytes(spec);
    if (result_bytes > kMaxResultBytes) return false;
    command.canonical = canonical;
    command.begin = counts;
    if (spec.has_request_id()) {
      if (!spec.is_write() || spec.opcode == kRequestCancelOpcode) {
        wildcard_indexes_.push_back(counts.requests);
      }
      ++counts.requests;
      const bool is_deferrable = reader.get_remainder().starts_with(kDeferrableMarker);
      reader.read_raw(is_deferrable ? sizeof(kDeferrableMarker) : 0);
      batch.is_deferrable.push_back(is_deferrable ? 1 : 0);
      request_ids_.emplace_back(command.parsed.request_id.data(), command.parsed.request_id.size());
      request_commands_.emplace_back(canonical.data(), canonical.size());
    }
    if (spec.opcode >= kFirstApplicationOpcode) {
      commands_.get_state_machine().prefetch_keys(command.parsed, collector);
    }
    counts.keys = static_cast<uint32_t>(batch.keys.size());
    counts.pins = static_cast<uint32_t>(batch.pin_ids.size());
    command.end = counts;
  }
  batch.commands = {batch.command_storage.data(), command_count};
  return true;
}

}  // namespace cidrel
