#pragma once

#include <array>

#include "protocol/types/batch_group.h"

namespace cidrel {

// The second byte of each payload from Application::propose_control_payload().
inline constexpr char kControlPayloadKind = 2;
// A seal's payload begins with this BatchHeader: the version, BatchKind::kSeal, and zeros.
inline constexpr char kSealPayloadKind = 3;
inline constexpr std::array<char, 18> kSealHeader{5, kSealPayloadKind};

// Tells whether only a replica may create `payload`. A control payload changes the cluster's
// settings, and a batch group can contain one.
inline bool is_leader_payload(ByteView payload) {
  return is_batch_group(payload) || (payload.size() > 1 && (payload[1] == kControlPayloadKind ||
                                                            payload[1] == kSealPayloadKind));
}

}  // namespace cidrel
