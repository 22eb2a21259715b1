#pragma once

#include <optional>
#include <utility>
#include <variant>

#include "base/codec.h"

namespace cidrel {

// Messages and write-ahead log records are encoded alike: a format version byte, a byte with the
// index of the alternative in `Variant`, and the alternative's fields.

template <typename Variant, typename T, uint8_t kIndex = 0>
constexpr uint8_t get_variant_tag() {
  if constexpr (std::is_same_v<std::variant_alternative_t<kIndex, Variant>, T>) {
    return kIndex;
  } else {
    return get_variant_tag<Variant, T, kIndex + 1>();
  }
}

// Replaces the content of `buffer`, and returns it.
template <typename Variant, typename T>
ByteView encode_tagged(uint8_t version, const T& value, Bytes& buffer) {
  buffer.clear();
  ByteWriter(buffer).write(version, get_variant_tag<Variant, T>(), value);
  return buffer;
}

// Reads one value, and leaves the bytes after it in `reader`.
template <typename Variant>
std::optional<Variant> decode_tagged(uint8_t version, ByteReader& reader) {
  uint8_t actual_version = 0;
  uint8_t tag = 0;
  std::optional<Variant> value;
  if (!reader.read(actual_version, tag) || actual_version != version) return value;
  [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    ((tag == kIndexes &&
      reader.read(std::get<kIndexes>(value.emplace(std::in_place_index<kIndexes>)))),
     ...);
  }(std::make_index_sequence<std::variant_size_v<Variant>>());
  if (!reader.is_ok()) value.reset();
  return value;
}

}  // namespace cidrel
