#pragma once

#include <string_view>

#include "protocol/membership/replica_membership_selector.h"

namespace cidrel {

// Whether a voter has an entry that a seal of its generation would drop, although it was ordered
// after that seal. Its write may have been acknowledged after a rollback of the disks.
enum class SealConflict : uint8_t {
  kNone,
  kPossible,  // If only a minority has installed the voter's view, the seal may have committed.
  kProven,    // Without a rollback, the generation cannot have committed the seal.
};

// Compares the log of the member `name` with the seal of `next`. Unlike contradicts_seal(), it
// needs no commit point, which a replica may learn only after the client has its reply.
SealConflict find_seal_conflict(const LocalMember& own, std::string_view name,
                                const Membership& next);

}  // namespace cidrel
