#pragma once

#include <cstdint>
#include <cstring>
#include <optional>

#include "base/append_buffer.h"

// The state table, the undo log, checkpoint buffers and state files share one encoding:
//
//   record   = header:u32 key value      header = value_size:18 key_size:10 key_space:4
//   mutation = key_hash:u32 record
//
// A record whose value_size has all bits set is a tombstone, and has no value.

namespace cidrel {

// kAuxiliary and kOrdered are described at StateReader.
enum class KeySpace : uint8_t { kApplication, kPinned, kSystem, kAuxiliary, kOrdered };

// A keyed hash of a record's key, equal on all replicas.
using KeyHash = uint32_t;

struct TableKey {
  KeyHash hash = 0;
  KeySpace space = KeySpace::kApplication;
  ByteView bytes;
  auto operator<=>(const TableKey&) const = default;
};

inline uint32_t load_uint32(const char* data) {
  uint32_t value = 0;
  std::memcpy(&value, data, sizeof(value));
  return value;
}

// A view of an encoded record.
class Record {
 public:
  static constexpr size_t kHeaderBytes = 4;
  static constexpr uint32_t kTombstoneSize = (1U << 18) - 1;

  static uint32_t encode_header(const TableKey& key, size_t value_size) {
    return static_cast<uint32_t>(value_size << 14 | key.bytes.size() << 4 |
                                 static_cast<size_t>(key.space));
  }

  explicit Record(const char* data) : data_(data), header_(load_uint32(data)) {}

  bool is_tombstone() const { return header_ >> 14 == kTombstoneSize; }
  KeySpace get_space() const { return static_cast<KeySpace>(header_ & 15); }
  ByteView get_key() const { return {data_ + kHeaderBytes, (header_ >> 4) & 1023}; }
  ByteView get_value() const { return {get_key().end(), is_tombstone() ? 0 : header_ >> 14}; }
  ByteView get_encoding() const { return {data_, get_value().end()}; }

 private:
  const char* data_;
  uint32_t header_;
};

// A view of an encoded mutation.
class Mutation {
 public:
  static constexpr size_t kHeaderBytes = sizeof(KeyHash) + Record::kHeaderBytes;

  // Appends a mutation that sets `key` to `value`, or erases it. Returns a view of `output`.
  static Mutation append(AppendBuffer& output, const TableKey& key, std::optional<ByteView> value) {
    const uint32_t header[] = {
        key.hash, Record::encode_header(key, value ? value->size() : Record::kTombstoneSize)};
    char* data = output.extend(sizeof(header) + key.bytes.size() + (value ? value->size() : 0));
    std::memcpy(data, header, sizeof(header));
    char* value_data = copy_short_bytes(key.bytes, data + sizeof(header));
    if (value) copy_short_bytes(*value, value_data);
    return Mutation(data);
  }
  // Removes the first mutation from `input`. Returns nothing if `input` is empty or truncated.
  static std::optional<Mutation> take_first(ByteView& input) {
    if (input.size() < kHeaderBytes) return std::nullopt;
    const Mutation mutation(input.data());
    if (mutation.get_encoding().size() > input.size()) return std::nullopt;
    input.remove_prefix(mutation.get_encoding().size());
    return mutation;
  }

  explicit Mutation(const char* data) : data_(data) {}

  const char* get_data() const { return data_; }
  KeyHash get_hash() const { return load_uint32(data_); }
  Record get_record() const { return Record(data_ + sizeof(KeyHash)); }
  TableKey get_key() const {
    return {get_hash(), get_record().get_space(), get_record().get_key()};
  }
  ByteView get_encoding() const { return {data_, get_record().get_encoding().end()}; }

 private:
  const char* data_;
};

}  // namespace cidrel
