#pragma once

#include <cstdint>

namespace cidrel {

// What is known about a replica's disk; see docs/recovery.md. The values are stored. Releases up to
// 0.3.0 stored two booleans in the same two bytes, which explains kNewlyFormatted.
enum class DiskState : uint16_t {
  // Empty, damaged or known to be old. The replica recovers from its peers.
  kIncomplete = 0,
  // It holds everything that the replica has voted for or acknowledged.
  kConfirmed = 1,
  // Unconfirmed: a reboot may hide a rollback. The replica sends no vote and no log.
  kUnregistered = 2,
  // Unconfirmed, but f+1 peers have recorded a new incarnation. The replica takes part.
  kRegistered = 3,
  // The data directory is a copy, and the peers have yet to show whether it is needed. Not stored.
  kCopied = 4,
  // A copy that takes part in a renewal, and has installed no view since.
  kResumedCopy = 5,
  // It holds only committed entries, and the member has not entered its generation as a voter.
  kLearner = 6,
  // Formatted for a new cluster, and not yet checked against the peers.
  kNewlyFormatted = 0x101,
};

constexpr bool is_known_disk_state(DiskState state) {
  return state <= DiskState::kLearner || state == DiskState::kNewlyFormatted;
}
constexpr bool is_unconfirmed(DiskState state) {
  return state == DiskState::kUnregistered || state == DiskState::kRegistered;
}
constexpr bool is_copied_disk(DiskState state) {
  return state == DiskState::kCopied || state == DiskState::kResumedCopy;
}

}  // namespace cidrel
