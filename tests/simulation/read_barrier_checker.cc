#include "simulation/read_barrier_checker.h"

#include <charconv>

namespace cidrel::simulation {

ReadBarrierChecker::ReadBarrierChecker(Cluster& cluster) : cluster_(cluster) {
  sample_next_replica();
}

void ReadBarrierChecker::begin_barrier() {
  constexpr size_t kRecentAttemptCount = 200;
  constexpr ByteView kLedgerReplyPrefix = "*4\r\n:";
  barrier_ = {};
  const std::deque<Attempt>& attempts = cluster_.get_history();
  for (size_t index = attempts.size() - std::min(attempts.size(), kRecentAttemptCount);
       index < attempts.size(); ++index) {
    const ByteView reply = attempts[index].reply;
    if (attempts[index].is_excluded || !reply.starts_with(kLedgerReplyPrefix)) continue;
    Position position;
    std::from_chars(reply.begin() + kLedgerReplyPrefix.size(), reply.end(), position.value);
    acknowledged_position_ = std::max(acknowledged_position_, position);
  }
}

void ReadBarrierChecker::sample_next_replica() {
  if (!is_running_) return;
  World& world = cluster_.get_world();
  world.get_scheduler().schedule_after(300us, [this] { sample_next_replica(); });
  if (samples_.empty()) voters_ = cluster_.get_membership().list_voter_slots();
  const ReplicaHost& replica = cluster_.get_replica(voters_[samples_.size()]);
  ReplicaProgress& sample = samples_.emplace_back();
  // The command ignores a replica that reports other voters.
  if (ReplicaNode* node = replica.get_node();
      node && replica.get_membership().list_voter_slots() == voters_) {
    const StateSummary& summary = node->get_application().get_committed_summary();
    sample = {replica.get_status(), summary.point.index};
    sample.status.commit_position = summary.position;
  }
  if (samples_.size() < voters_.size()) return;
  const Result<Position> position = barrier_.find_position(std::exchange(samples_, {}));
  if (!position) return;
  if (*position < acknowledged_position_) {
    world.report_violation("a backup would end at position {}, before the acknowledged position {}",
                           *position, acknowledged_position_);
  }
  begin_barrier();
}

}  // namespace cidrel::simulation
