#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/member_slot.h"
#include "base/result.h"
#include "protocol/types/generation.h"
#include "protocol/types/log_lineage.h"

namespace cidrel {

// A binary supports every version from 1, that of a cluster upgraded from release 0.3.0.
struct Versions {
  uint32_t cluster = 1;    // Of messages, disk formats and protocol rules.
  uint32_t execution = 1;  // Of everything that affects a reply or the state.
  CIDREL_FIELDS(cluster, execution)
  auto operator<=>(const Versions&) const = default;

  bool includes(const Versions& other) const {
    return cluster >= other.cluster && execution >= other.execution;
  }
};

// Of a cluster that release 0.4.0 has founded or restored.
inline constexpr uint32_t kFirstFoundingClusterVersion = 2;
inline constexpr uint32_t kRemovedMembersClusterVersion = 3;
inline constexpr uint32_t kTakeoverVotersClusterVersion = 3;

// Random values that a replica keeps until it may have forgotten a vote. If they still equal those
// in a seal, the replica has not acted in the seal's successor. 0 matches nothing.
struct EntryTokens {
  uint64_t disk_id = 0;  // Ends when the directory is found empty, damaged, old or copied.
  // Also ends with a reboot. Without `disk_id`, see name_disks_of_absent_voters().
  uint64_t boot_id = 0;
  CIDREL_FIELDS(disk_id, boot_id)
  bool operator==(const EntryTokens&) const = default;
};

struct Member {
  std::string name;
  std::string zone;
  std::string address;  // A node's file overrides it.
  MemberSlot slot = 0;
  EntryTokens tokens;
  View added_view;  // The first view of the generation that added it.
  CIDREL_FIELDS(name, zone, address, slot, tokens, added_view)

  // Unlike the name and the slot, it is never reused within a log.
  uint64_t get_id() const { return added_view.value + slot; }
};

// A member that `accept-loss --voters` has made a voter, and the address at which it answered.
struct TakeoverVoter {
  uint64_t replaced_epoch = 0;
  uint64_t member_id = 0;
  std::string address;
  CIDREL_FIELDS(replaced_epoch, member_id, address)
};

// One generation. It is a fact once its seal has committed, so any member may pass it on. Every
// release must decode it, so a further field needs a cluster version.
struct Membership {
  View first_view;     // Nobody leads it, except in generation 0.
  uint64_t epoch = 0;  // The newest in which the generation is known to have served.
  Versions versions;
  std::vector<Member> voters;  // Indexed by ReplicaIndex.
  std::vector<Member> learners;
  std::vector<MemberSlot> previous_voters;  // A majority of them holds the seal.
  ReplicaIndex first_leader = 0;
  LogPoint seal;
  std::vector<LogId> log_ids;  // Of the sealed log, and then those that it has replaced.
  CIDREL_FIELDS(first_view, epoch, versions, voters, learners, previous_voters, first_leader, seal,
                log_ids)
  // Those that may still serve a log which an accepted loss has replaced. The members keep
  // reporting to their addresses. It is empty before kRemovedMembersClusterVersion.
  std::vector<Member> removed_members;
  // Of the newest takeovers. They tell a successor that has moved since from a clone, whose
  // takeover ran at other addresses. It is empty before kTakeoverVotersClusterVersion.
  std::vector<TakeoverVoter> takeover_voters;

  uint32_t get_generation() const { return cidrel::get_generation(first_view); }
  uint32_t get_voter_count() const { return static_cast<uint32_t>(voters.size()); }
  // An accepted loss abandons the later generations of earlier epochs.
  bool supersedes(const Membership& other) const;
  // Whether the two differ at most in `epoch` and, in generation 0, in `versions`.
  bool is_same_generation(const Membership& other) const {
    return first_view == other.first_view && seal == other.seal;
  }
  // Voters, then learners.
  std::vector<Member> list_members() const;
  std::vector<MemberSlot> list_voter_slots() const;
  const Member* find_member(std::string_view name) const;
  std::optional<ReplicaIndex> find_voter_index(std::string_view name) const;
  Status validate() const;
};

std::vector<std::string> list_member_names(const std::vector<Member>& members);
// Unlike encode_values(), it includes `removed_members` and `takeover_voters`, if there are any.
Bytes encode_membership(const Membership& membership);
// Returns nothing unless `bytes` encode a valid Membership.
std::optional<Membership> decode_membership(ByteView bytes);
// Fails unless a node with `supported` versions can take part under `required` ones.
Status check_version_support(const Versions& required, const Versions& supported);

}  // namespace cidrel
