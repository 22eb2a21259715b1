#include "protocol/log/log_page.h"

#include <zstd.h>

#include "protocol/log/write_ahead_log.h"
#include "protocol/types/command_compression.h"

namespace cidrel {

Hash128 compute_key_hash(const OrderKey& key) {
  static_assert(std::has_unique_object_representations_v<OrderKey>);
  return compute_hash128({reinterpret_cast<const char*>(&key), sizeof(key)});
}

void write_compact_key(ByteWriter& writer, const OrderKey& key) {
  writer.write_varint(key.view.value);
  writer.write(key.deadline, key.batch_id.proxy_incarnation);
  writer.write_varint(key.batch_id.sequence);
}

OrderKey read_compact_key(ByteReader& reader) {
  OrderKey key{.view = {reader.read_varint()}};
  reader.read(key.deadline, key.batch_id.proxy_incarnation);
  key.batch_id.sequence = reader.read_varint();
  return key;
}

std::optional<LogPage> LogPage::decompress_frame(const LogRange& range, ByteView frame) {
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxWalRecordBytes) return std::nullopt;
  LogPage page{range, Bytes(size, '\0'), Bytes(frame)};
  if (!decompress_commands(frame, page.entries)) return std::nullopt;
  return page;
}

LogPage LogPage::decode_record_body(const LogRange& range, ByteView body) {
  std::optional<LogPage> page = decompress_frame(range, body);
  return page ? *std::move(page) : LogPage{range, Bytes(body)};
}

void LogPage::compress_entries() {
  if (frame.empty()) compress_commands(entries, frame);
}

void LogPage::append_entry(const OrderKey& key, ByteView payload) {
  ByteWriter writer(entries);
  write_compact_key(writer, key);
  writer.write(payload);
  range.last = extend_point(range.last, key);
}

std::optional<std::vector<LogPageEntry>> LogPage::decode_entries() const {
  std::vector<LogPageEntry> decoded;
  LogPageEntry entry{range.previous, {}};
  for (ByteReader reader(entries); !reader.get_remainder().empty();) {
    const OrderKey key = read_compact_key(reader);
    if (!reader.read(entry.payload) || key <= entry.point.key) return std::nullopt;
    entry.point = extend_point(entry.point, key);
    decoded.push_back(entry);
  }
  if (entry.point != range.last) return std::nullopt;
  return decoded;
}

void LogPage::drop_entries_through(LogIndex index) {
  if (range.previous.index < index) frame.clear();
  ByteReader reader(entries);
  for (ByteView payload; range.previous.index < index; reader.read(payload)) {
    range.previous = extend_point(range.previous, read_compact_key(reader));
  }
  entries.erase(0, entries.size() - reader.get_remainder().size());
}

}  // namespace cidrel
