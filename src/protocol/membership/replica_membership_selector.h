#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/time.h"
#include "protocol/log/replica_log.h"
#include "protocol/types/disk_state.h"
#include "protocol/types/membership_report.h"

namespace cidrel {

// What a member knows about itself when it judges a report.
struct LocalMember {
  const Membership& membership;
  const LogLineage& lineage;
  const ReplicaLog& log;
  View view;
  View last_normal_view;
  View commit_view;
  DiskState disk_state = DiskState::kIncomplete;
  bool is_empty = false;           // It has neither an entry nor a transferred checkpoint.
  bool has_unproven_seal = false;  // See ReportedLog.

  // Whether its LogId, if any, binds it to nothing.
  bool is_blank() const;
};

struct MembershipDecision {
  enum class Action : uint8_t {
    kAdopt,          // A later Membership of the member's log.
    kJoinSuccessor,  // An accepted loss has replaced that log.
    kJoinRenewal,    // Copies of the disks continue that log, and lack nothing of this one.
    kRewind,         // It has taken no part in its generation, which the serving log lacks.
    kDiscard,        // It alone has accepted a loss, and the log before that serves.
    kStop,           // Another log serves in place of its own.
    kStopOnFork,     // Its LogId has a second history.
  };

  Action action = Action::kAdopt;
  MembershipReport report;
  std::string reason;  // For kStop and kStopOnFork.
};

// Decides what a member does about other nodes' Memberships (journal/membership-lineage.md).
//
// Anyone with the key can announce, such as a copy of the cluster that still has the learners'
// addresses. So an announcement only moves a member forward within its log. It leaves that log
// only for what a discovery finds at the addresses that it has itself. The one exception suspends
// it: a successor that is no clone of its members, while those that could have taken over are
// silent.
class ReplicaMembershipSelector {
 public:
  static bool accepts_announcement(const LocalMember& own, const MembershipReport& report);
  // For an announcement that it does not accept. A discovery of all members must follow.
  // `known_members` are the member's own peers, with the addresses that it calls.
  void record_announcement(const LocalMember& own, const Membership& announced,
                           std::span<const Member> known_members);
  // Returns the announced successor for which the member must take no part in its log, or null.
  const Membership* find_announced_successor(const LocalMember& own) const;
  // For a result of that function from before a restart.
  void restore_announced_successor(Membership successor);
  // `reports` are the answers to a discovery, and the member's own report from its start.
  std::optional<MembershipDecision> evaluate_discovery(MonotonicTime now, const LocalMember& own,
                                                       std::span<const MembershipReport> reports);
  // Call it about every second. Returns whether the member's log has served in the last few.
  bool record_service(MonotonicTime now, bool is_serving);

 private:
  struct AnnouncedSuccessor {
    Membership membership;
    std::set<std::string> answered_members;  // Since the announcement.
    uint32_t discovery_count = 0;
  };

  void review_announced_successor(const LocalMember& own,
                                  std::span<const MembershipReport> reports);
  std::optional<MembershipDecision> find_sibling_takeover(
      MonotonicTime now, const LocalMember& own, bool is_in_use,
      std::span<const MembershipReport> reports);
  std::optional<MembershipDecision> evaluate_serving_log(MonotonicTime now, const LocalMember& own,
                                                         const MembershipReport& serving,
                                                         std::span<const MembershipReport> reports);

  MonotonicTime serving_time_ = MonotonicTime::min();  // When its own log was last found serving.
  bool has_discovered_ = false;
  MonotonicTime takeover_time_ = kNever;     // Since when find_sibling_takeover() has found one.
  MonotonicTime predecessor_time_ = kNever;  // Since when a log that its own replaces has served.
  // Since when its log has served in a generation that lacks the member's unproven seal.
  MonotonicTime refutation_time_ = kNever;
  std::optional<AnnouncedSuccessor> announced_successor_;
};

// Whether the entries that `log` has committed in `commit_view` rule out the seal of `membership`.
bool contradicts_seal(const Membership& membership, const ReplicaLog& log, View commit_view);

}  // namespace cidrel
