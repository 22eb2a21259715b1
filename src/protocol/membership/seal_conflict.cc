#include "protocol/membership/seal_conflict.h"

#include <algorithm>

#include "protocol/types/generation.h"

namespace cidrel {

SealConflict find_seal_conflict(const LocalMember& own, std::string_view name,
                                const Membership& next) {
  const std::optional<ReplicaIndex> self = own.membership.find_voter_index(name);
  const LogPoint& seal = next.seal;
  const View view = own.last_normal_view;
  if (!self || (own.disk_state != DiskState::kConfirmed && !is_unconfirmed(own.disk_state)) ||
      !seals_generation(seal.key, view) || view < seal.key.view || next.epoch != get_epoch(view) ||
      get_generation(view) != own.membership.get_generation()) {
    return SealConflict::kNone;
  }
  // In the seal's view, a follower may release later batches, but the leader syncs none.
  const bool is_seal_view = view == seal.key.view;
  const LogIndex index =
      std::min(is_seal_view ? own.log.get_sync_point() : own.log.get_last_index(), seal.index);
  if (index < own.log.get_base_index() || own.log.get_point(index).key <= seal.key)
    return SealConflict::kNone;
  // A view that a majority has installed without the seal has dropped it for good. Its leader
  // installs it durably before any follower does.
  const Quorums quorums(own.membership.get_voter_count());
  const uint32_t installer_count = quorums.get_leader(view) == *self ? 1 : 2;
  return is_seal_view || installer_count >= quorums.get_majority() ? SealConflict::kProven
                                                                   : SealConflict::kPossible;
}

}  // namespace cidrel
