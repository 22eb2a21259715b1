#pragma once

#include <cstring>

#include "base/time.h"
#include "bench/request.h"

namespace cidrel::bench {

enum class RecordType : uint8_t {
  kAttempt,
  // A command that ended without a further attempt: the backlog was full, or the run was over.
  kAbandoned,
  // Every attempt sent before `send_time` and every reply before `receive_time` is recorded.
  kProgress,
  // The worker has opened its connections.
  kReady,
  // The worker has failed. The payload is the message.
  kFailure,
};

// What a worker sends to its parent, in memory layout. `payload_size` bytes follow: the reply.
struct AttemptRecord {
  RecordType type = RecordType::kAttempt;
  bool is_final = false;            // It decides the command. For kProgress: no record follows.
  bool has_failed_earlier = false;  // An earlier attempt got an error or no reply.
  bool is_early_retry = false;      // It was scheduled while an earlier attempt was in flight.
  uint16_t proxy = 0;
  uint32_t payload_size = 0;
  uint64_t connection = 0;
  MonotonicTime scheduled_time;  // Of the command's first attempt.
  MonotonicTime send_time;
  MonotonicTime receive_time;  // Or when the connection was lost.
  Request request;
};

inline void append_record(Bytes& output, AttemptRecord record, ByteView payload = {}) {
  record.payload_size = payload.size();
  output.append(reinterpret_cast<const char*>(&record), sizeof(record)).append(payload);
}

// Calls `visit(record, payload)` for each complete record, and returns the size of those.
template <typename Visitor>
size_t visit_records(ByteView records, const Visitor& visit) {
  size_t offset = 0;
  for (AttemptRecord record; records.size() - offset >= sizeof(record);) {
    std::memcpy(&record, records.data() + offset, sizeof(record));
    if (records.size() - offset - sizeof(record) < record.payload_size) break;
    visit(record, records.substr(offset + sizeof(record), record.payload_size));
    offset += sizeof(record) + record.payload_size;
  }
  return offset;
}

}  // namespace cidrel::bench
