#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cidrel {

// Bounds the replicas' queues by the clients' own timeouts. A submitted command cannot be recalled,
// so once those queues are longer than the timeouts, the replicas work only for clients that have
// left, and the retries keep the queues long.
//
// There is no limit until many submitted commands time out. The bytes in flight then start from a
// minimum and grow with each commit, quickly only while commits take a small part of the timeout.
// The limit ends once it has delayed no command for a second.
class AdmissionWindow {
 public:
  // A command that was submitted at `submit_time` has lost its client or reached the request
  // timeout.
  void note_timeout(MonotonicTime now, MonotonicTime arrival_time, MonotonicTime submit_time);
  // A command has been answered while its client was waiting.
  void note_reply() { timeout_share_ -= timeout_share_ * kOutcomeWeight; }
  void note_commit(uint64_t payload_bytes, Duration latency);
  void update(MonotonicTime now, bool has_queued_commands, uint64_t in_flight_bytes);

  bool is_limited() const { return limit_bytes_.has_value(); }
  // A batch may exceed this by its last connection's commands.
  uint64_t get_free_bytes(uint64_t in_flight_bytes) const;

 private:
  static constexpr double kOutcomeWeight = 1.0 / 16;

  double timeout_share_ = 0;  // A moving average over the outcomes of submitted commands.
  std::optional<uint64_t> limit_bytes_;
  Duration client_timeout_{};
  MonotonicTime reset_time_;
  MonotonicTime last_full_time_;
};

}  // namespace cidrel
