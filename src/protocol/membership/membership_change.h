#pragma once

#include "protocol/types/membership.h"

// The operator's changes. Each returns the successor of `current`, for Replica::propose_seal(), or
// an Error that names why the change is refused.

namespace cidrel {

// `member` gets the lowest free slot.
Result<Membership> plan_learner_addition(const Membership& current, Member member);
Result<Membership> plan_learner_removal(const Membership& current, std::string_view name);
// For a member that `next` removes, and that may not know of an accepted loss since its addition.
void record_removed_member(const Member& removed, Membership& next);
// The other members become learners.
Result<Membership> plan_voter_change(const Membership& current,
                                     const std::vector<std::string>& names);
Result<Membership> plan_version_change(const Membership& current, const Versions& versions);
// For `accept-loss`, without a seal. The voters have no tokens, so all enter with incomplete disks,
// and nothing commits until a loss is accepted. `generation` exceeds that of every voter's view.
Result<Membership> plan_forced_voters(const Membership& current,
                                      const std::vector<std::string>& names, uint32_t generation,
                                      uint64_t random_bits);
// For a voter of `forced` that has answered the command at `voter.address`.
void record_takeover_voter(const Member& voter, Membership& forced);

// Fails unless a seal may replace `current` with `next`.
Status check_successor(const Membership& current, const Membership& next);

// The application executes a seal as a batch without commands.
Bytes encode_seal(const Membership& next);
// Returns the generation that the entry at `seal` begins, which committed in `commit_view`.
std::optional<Membership> decode_seal(ByteView payload, const LogPoint& seal, View commit_view);

// Makes describe_replica() name the members of `routes`, which has the slot of each ReplicaIndex.
void publish_replica_names(const Membership& membership, const std::vector<MemberSlot>& routes);

}  // namespace cidrel
