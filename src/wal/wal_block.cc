#include "wal/wal_block.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"

namespace cidrel {
namespace {

constexpr size_t kChecksumBytes = 8;
constexpr int kDistanceBits = 16;
constexpr uint64_t kUnknownDistance = (uint64_t{1} << kDistanceBits) - 1;

uint64_t compute_sector_checksum(ConstWalBlock block, size_t offset) {
  return compute_checksum({&block[offset + kChecksumBytes], kSectorBytes - kChecksumBytes}, offset);
}

}  // namespace

std::optional<WalBlockHeader> decode_block_header(ByteView payload) {
  WalBlockHeader header;
  ByteReader reader(payload);
  reader.read(header.first_sequence, header.continuation_bytes, header.used_bytes,
              header.has_gap_before, header.layout);
  if (header.layout == BlockLayout::kVersion3) reader.read(header.bookmark);
  if (header.layout == BlockLayout::kVersion2) {
    uint64_t packed = 0;
    reader.read(packed);
    header.bookmark = {static_cast<uint8_t>(packed >> 56), static_cast<uint8_t>(packed >> 48),
                       LogIndex{packed << 16 >> 16}};
  }
  if (header.layout > BlockLayout::kVersion3 || header.used_bytes < header.get_size() ||
      header.used_bytes > payload.size() || header.first_sequence.value > INT64_MAX) {
    return std::nullopt;
  }
  return header;
}

void write_block_payload(WalBlock block, size_t payload_offset, ByteView bytes) {
  while (!bytes.empty()) {
    const size_t sector_index = payload_offset / kSectorPayloadBytes;
    const size_t count =
        bytes.copy(&block[payload_offset + (sector_index + 1) * kSectorHeaderBytes],
                   kSectorPayloadBytes - payload_offset % kSectorPayloadBytes);
    payload_offset += count;
    bytes.remove_prefix(count);
  }
}

Bytes read_block_payload(ConstWalBlock block) {
  Bytes payload;
  payload.reserve(kBlockPayloadBytes);
  for (size_t offset = 0; offset < kWalBlockBytes; offset += kSectorBytes) {
    payload.append(&block[offset + kSectorHeaderBytes], kSectorPayloadBytes);
  }
  return payload;
}

void seal_block(WalBlock block, BlockNumber number, BlockNumber durable_end) {
  const uint64_t stamp = number << kDistanceBits | std::min(number - durable_end, kUnknownDistance);
  for (size_t offset = 0; offset < kWalBlockBytes; offset += kSectorBytes) {
    std::memcpy(&block[offset + kChecksumBytes], &stamp, sizeof(stamp));
    const uint64_t checksum = compute_sector_checksum(block, offset);
    std::memcpy(&block[offset], &checksum, sizeof(checksum));
  }
}

BlockInspection inspect_block(ConstWalBlock block, BlockNumber number) {
  BlockInspection inspection;
  for (size_t offset = 0; offset < kWalBlockBytes; offset += kSectorBytes) {
    uint64_t checksum = 0;
    uint64_t stamp = 0;
    ByteReader({&block[offset], kSectorHeaderBytes}).read(checksum, stamp);
    const BlockNumber stored_number = stamp >> kDistanceBits;
    const uint64_t distance = stamp & kUnknownDistance;
    if (checksum != compute_sector_checksum(block, offset) || stored_number > number) {
      inspection.has_invalid_sector = true;
    } else if (stored_number < number) {
      inspection.has_stale_sector = true;
    } else {
      inspection.has_current_sector = true;
      if (distance != kUnknownDistance && distance <= number) {
        inspection.durable_end = number - distance;
      }
    }
  }
  return inspection;
}

ByteView get_empty_block() {
  static const Bytes empty_block = [] {
    Bytes bytes(kWalBlockBytes, '\0');
    seal_block(WalBlock(bytes), 0, 0);
    return bytes;
  }();
  return empty_block;
}

}  // namespace cidrel
