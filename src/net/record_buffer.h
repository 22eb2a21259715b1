#pragma once

#include <cstring>
#include <type_traits>

#include "base/bytes.h"

// Records that pass between the threads of one process: a header in memory layout, whose `size`
// counts the bytes that follow it.

namespace cidrel {

template <typename Header>
void append_sized_record(Bytes& records, Header header, ByteView body) {
  static_assert(std::is_trivially_copyable_v<Header>);
  header.size = static_cast<uint32_t>(body.size());
  records.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(body);
}

// Removes the first record from `records`, and returns its body.
template <typename Header>
ByteView take_sized_record(ByteView& records, Header& header) {
  std::memcpy(&header, records.data(), sizeof(header));
  const ByteView body = records.substr(sizeof(header), header.size);
  records.remove_prefix(sizeof(header) + header.size);
  return body;
}

}  // namespace cidrel
