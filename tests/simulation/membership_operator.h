#pragma once

#include <optional>
#include <vector>

#include "simulation/cluster.h"

namespace cidrel::simulation {

// Does what `cidrel member`, `cidrel upgrade` and `accept-loss --voters` do, but does not wait for
// a new voter that lags. It knows which generations a lost disk counts against.
class MembershipOperator {
 public:
  explicit MembershipOperator(Cluster& cluster);

  // Until stop(), it proposes random changes, and rolls binaries forward and back.
  void start();
  void stop() { is_running_ = false; }

  // Whether each generation that may still be needed keeps a complete majority without `target`.
  bool tolerates_loss(const ReplicaHost& target);
  // Whether every voter of the newest generation is normal in it, with all its data.
  bool is_settled();

  Result<Membership> plan_addition(const ReplicaHost& host) const;
  Result<Membership> plan_voters(const std::vector<HostIndex>& hosts) const;
  // Returns whether the leader has accepted the seal.
  bool propose_change(Membership next);
  // Returns whether the loss was accepted.
  bool force_voters(const std::vector<HostIndex>& hosts);

 private:
  // A generation, or a proposal that may yet become one.
  struct VoterSet {
    Membership membership;
    // By host, its loss count when it issued valid tokens. Empty for one that issued none.
    PerReplica<std::optional<uint64_t>> loss_counts;
  };

  bool has_complete_majority(const VoterSet& voters, const ReplicaHost* lost_host);
  void schedule_binary_upgrade();
  void schedule_change();
  std::optional<Membership> draw_change();
  std::optional<Membership> draw_upgrade_step();

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const Duration mean_gap_;
  std::vector<VoterSet> voter_sets_;
  bool is_running_ = false;
};

}  // namespace cidrel::simulation
