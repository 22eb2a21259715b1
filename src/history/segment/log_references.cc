#include "history/segment/log_references.h"

#include <algorithm>

#include "base/hash.h"

namespace cidrel {
namespace {

constexpr uint64_t kMaxPageBytes = uint64_t{3} << 20;

// Maps differences of either sign, modulo 2^64, to small numbers.
uint64_t encode_zigzag(uint64_t difference) { return difference << 1 ^ -(difference >> 63); }
uint64_t decode_zigzag(uint64_t value) { return value >> 1 ^ -(value & 1); }

}  // namespace

Bytes encode_references(ByteView entries, std::span<const CommandLocation> locations) {
  Bytes references =
      encode_values(compute_checksum(entries), static_cast<uint32_t>(entries.size()));
  ByteWriter writer(references);
  ByteReader reader(entries);
  LogIndex index;
  uint64_t end_offset = 0;
  uint64_t time_us = 0;
  HistoryEntry entry;
  for (const CommandLocation& location : locations) {
    reader.read(entry);
    if (location.index != index) end_offset = 0;
    writer.write_varint(location.index - index);
    writer.write_varint(location.offset - end_offset);
    writer.write_varint(encode_zigzag(entry.wall_time_us - time_us));
    writer.write_varint(entry.command.size());
    writer.write(entry.reply);
    index = location.index;
    end_offset = location.offset + entry.command.size();
    time_us = entry.wall_time_us;
  }
  return references;
}

Status ReferenceResolver::load_page(LogIndex index, uint64_t min_bytes) {
  // A page also holds keys, batch headers and reads.
  const uint64_t page_bytes = std::max(expected_bytes_, min_bytes) / 8 * 9;
  Result<LogPage> page =
      log_.read_page(index, std::max(index, last_index_), std::min(page_bytes, kMaxPageBytes));
  if (!page) {
    return indicates_absent_entry(page.get_error()) ? Error{page.get_error().message, EBADMSG}
                                                    : page.get_error();
  }
  page_ = *std::move(page);
  page_entries_ = page_.decode_entries().value();
  return {};
}

Result<Bytes> ReferenceResolver::resolve_block(ByteView references) {
  ByteReader reader(references);
  uint64_t checksum = 0;
  uint32_t size = 0;
  reader.read(checksum, size);
  Bytes entries;
  entries.reserve(std::min<uint64_t>(size, kMaxPageBytes));
  LogIndex index;
  uint64_t offset = 0;
  uint64_t time_us = 0;
  while (!reader.get_remainder().empty() && entries.size() < size) {
    const uint64_t index_step = reader.read_varint();
    index = index + index_step;
    offset = (index_step == 0 ? offset : 0) + reader.read_varint();
    time_us += decode_zigzag(reader.read_varint());
    const uint64_t command_size = reader.read_varint();
    const ByteView reply = reader.read_raw(reader.read_varint());
    if (!page_.range.contains_index(index))
      CIDREL_RETURN_IF_ERROR(load_page(index, size - entries.size()));
    const ByteView payload = page_entries_[index - page_.range.previous.index - 1].payload;
    if (offset > payload.size()) break;
    ByteWriter(entries).write(
        HistoryEntry{static_cast<int64_t>(time_us), payload.substr(offset, command_size), reply});
    offset += command_size;
  }
  if (compute_checksum(entries) != checksum) {
    return make_system_error(EBADMSG, "the log through index {} lacks the expected commands",
                             index);
  }
  expected_bytes_ -= std::min<uint64_t>(expected_bytes_, size);
  return entries;
}

}  // namespace cidrel
