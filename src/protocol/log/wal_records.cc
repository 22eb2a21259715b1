#include "protocol/log/wal_records.h"

namespace cidrel {
namespace {

// The first byte of the frequent records. All others start with kWalRecordVersion.
enum class CompactTag : uint8_t { kPayload = 0x80, kAccept, kAcceptWithPayload, kSync };

SyncRecord read_sync_record(ByteReader& reader) {
  SyncRecord record;
  record.range.first_index = {reader.read_varint()};
  record.commit_point = {reader.read_varint()};
  reader.read(record.last_hash);
  while (!reader.get_remainder().empty()) record.range.keys.push_back(read_compact_key(reader));
  return record;
}

}  // namespace

// Each reference is a varint: the zigzag-encoded difference to the previous sequence, then a bit
// that announces a key.
void EntryReferenceWriter::add_reference(const EntryReference& reference) {
  const auto difference =
      static_cast<int64_t>(reference.sequence - std::exchange(previous_, reference.sequence));
  const uint64_t zigzag = static_cast<uint64_t>(difference) << 1 ^ (difference >> 63);
  ByteWriter writer(output_);
  writer.write_varint(zigzag << 1 | (reference.key ? 1 : 0));
  if (reference.key) write_compact_key(writer, *reference.key);
}

std::optional<std::vector<EntryReference>> decode_entry_references(ByteView body) {
  std::vector<EntryReference> references;
  WalSequence sequence;
  ByteReader reader(body);
  while (!reader.get_remainder().empty()) {
    const uint64_t value = reader.read_varint();
    sequence = sequence + (value >> 2 ^ -(value >> 1 & 1));
    references.push_back({sequence, std::nullopt});
    if ((value & 1) != 0) references.back().key = read_compact_key(reader);
  }
  if (!reader.is_ok()) return std::nullopt;
  return references;
}

std::optional<DecodedWalRecord> decode_wal_record(ByteView bytes) {
  ByteReader reader(bytes);
  CompactTag tag{};
  reader.read(tag);
  std::optional<WalRecord> record;
  switch (tag) {
    case CompactTag::kPayload:
      record = PayloadRecord{read_compact_key(reader)};
      break;
    case CompactTag::kAccept:
    case CompactTag::kAcceptWithPayload:
      record = AcceptRecord{read_compact_key(reader), tag == CompactTag::kAcceptWithPayload};
      break;
    case CompactTag::kSync:
      record = read_sync_record(reader);
      break;
    default:
      reader = ByteReader(bytes);
      record = decode_tagged<WalRecord>(kWalRecordVersion, reader);
  }
  if (!record || !reader.is_ok()) return std::nullopt;
  return DecodedWalRecord{*std::move(record), reader.get_remainder()};
}

std::optional<LogRange> decode_chunk_range(ByteView bytes) {
  if (bytes.size() < 2 || bytes[0] != kWalRecordVersion ||
      (bytes[1] != get_variant_tag<WalRecord, IndexRecord>() &&
       bytes[1] != get_variant_tag<WalRecord, PageRecord>())) {
    return std::nullopt;
  }
  LogRange range;
  if (!ByteReader(bytes.substr(2)).read(range)) return std::nullopt;
  return range;
}

WalSequence WalRecordWriter::append(const PayloadRecord& record, ByteView body) {
  buffer_.assign(1, static_cast<char>(CompactTag::kPayload));
  ByteWriter writer(buffer_);
  write_compact_key(writer, record.key);
  return wal_.append(buffer_, body);
}

WalSequence WalRecordWriter::append(const AcceptRecord& record, ByteView body) {
  buffer_.assign(1, static_cast<char>(record.has_payload ? CompactTag::kAcceptWithPayload
                                                         : CompactTag::kAccept));
  ByteWriter writer(buffer_);
  write_compact_key(writer, record.key);
  return wal_.append(buffer_, body);
}

WalSequence WalRecordWriter::append(const SyncRecord& record) {
  buffer_.assign(1, static_cast<char>(CompactTag::kSync));
  ByteWriter writer(buffer_);
  writer.write_varint(record.range.first_index.value);
  writer.write_varint(record.commit_point.value);
  writer.write(record.last_hash);
  for (const OrderKey& key : record.range.keys) write_compact_key(writer, key);
  return wal_.append(buffer_, {});
}

}  // namespace cidrel
