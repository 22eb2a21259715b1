#pragma once

#include "base/append_buffer.h"
#include "base/codec.h"
#include "dedup/record.h"

// The two encodings of what is remembered of a request: in the index, and with a pinned value.

namespace cidrel {

// What is remembered of a committed or speculative write.
struct RequestRecord {
  Position position;
  uint64_t fingerprint = 0;  // 0 for a cancelled ID.
  ByteView elements;         // The encoded reply, after its position.
  // If the write reused an expired ID: where the window of the ID's previous record started. It is
  // 0 if no batch could see that record any more.
  Position superseded_position;
  // Only with a pinned value. See StateReader::find_base_pinned().
  bool has_extension_pin = false;
};

// A record in KeySpace::kPinned: the request's record, which outlives the index's copy, and then
// the state machine's value.
struct PinnedRecord {
  RequestRecord request;
  ByteView value;
};

namespace internal {

// Writes `value`, with a low bit that tells whether `superseded_position` follows.
inline void write_positions(uint64_t value, Position superseded_position, AppendBuffer& output) {
  const bool is_reuse = superseded_position != Position{};
  output.append_varint(value << 1 | uint64_t{is_reuse});
  if (is_reuse) output.append_varint(superseded_position.value);
}

inline uint64_t read_positions(ByteReader& reader, Position& superseded_position) {
  const uint64_t tagged_value = reader.read_varint();
  if ((tagged_value & 1) != 0) superseded_position = {reader.read_varint()};
  return tagged_value >> 1;
}

}  // namespace internal

// The index's position, `window_start`, is where the record's window starts. The stored reply
// begins with the distance from there back to the request's own position, which is 0 unless the ID
// was pinned. The result points into `buffer`.
inline DedupRecord encode_index_record(const RequestRecord& record, Position window_start,
                                       AppendBuffer& buffer) {
  buffer.clear();
  internal::write_positions(window_start - record.position, record.superseded_position, buffer);
  buffer.append(record.elements);
  return {window_start, record.fingerprint, buffer.get_view()};
}

inline RequestRecord decode_index_record(const DedupRecord& encoded) {
  RequestRecord record{.fingerprint = encoded.fingerprint};
  ByteReader reader(encoded.reply);
  record.position = encoded.position - internal::read_positions(reader, record.superseded_position);
  record.elements = reader.get_remainder();
  return record;
}

// The result points into `buffer`. With `has_extension_pin`, the last varint of the positions ends
// with a redundant zero byte. Neither position is 0, so no other record does, and release 0.4.0
// reads the same values.
inline ByteView encode_pinned_record(const RequestRecord& request, ByteView value,
                                     AppendBuffer& buffer) {
  buffer.clear();
  internal::write_positions(request.position.value, request.superseded_position, buffer);
  if (request.has_extension_pin) [[unlikely]] {
    buffer.get_data()[buffer.get_size() - 1] |= '\x80';
    buffer.append_value('\0');
  }
  buffer.append_value(request.fingerprint);
  buffer.append_with_length(request.elements);
  buffer.append(value);
  return buffer.get_view();
}

inline PinnedRecord decode_pinned_record(ByteView encoded) {
  PinnedRecord record;
  ByteReader reader(encoded);
  record.request.position = {internal::read_positions(reader, record.request.superseded_position)};
  record.request.has_extension_pin =
      encoded.substr(0, encoded.size() - reader.get_remainder().size()).ends_with('\0');
  reader.read(record.request.fingerprint, record.request.elements);
  record.value = reader.get_remainder();
  return record;
}

}  // namespace cidrel
