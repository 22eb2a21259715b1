#pragma once

#include <algorithm>
#include <cstdint>

namespace cidrel {

// A connection's side of a stream (see StreamSegment in state/batch.h).
struct ConnectionStream {
  uint64_t id = 0;  // 0 until its first segment.
  uint64_t next_sequence = 0;
  uint64_t submitted_end_sequence = 0;  // Follows the last segment that was submitted.
  uint32_t generation = 0;              // Counts the skipped commands.
  // Further commands may be submitted before those in flight have committed.
  bool accepts_dependents = false;

  // The cause of many skips may be a stream that displaces this one. The ID can change only when no
  // command of the stream is unanswered.
  bool needs_new_id() const { return id == 0 || generation > kMaxGeneration; }

  // `is_overlapping` says that an earlier command of the connection is unanswered.
  void record_arrival(bool is_overlapping) {
    overlap_score = static_cast<uint8_t>(
        std::clamp(overlap_score + (is_overlapping ? kOverlapWeight : -1), 0, kMaxOverlapScore));
  }
  // Whether a single command should be a segment, at the cost of a record on every replica. One
  // overlap among many commands does not justify that.
  bool expects_overlap() const { return overlap_score > kOverlapWeight; }

  static constexpr uint32_t kMaxGeneration = 64;
  static constexpr int kOverlapWeight = 8;
  static constexpr int kMaxOverlapScore = 64;
  uint8_t overlap_score = 0;
};

}  // namespace cidrel
