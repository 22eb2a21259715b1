#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <optional>

#include "simulation/workload.h"

namespace cidrel::simulation {

// The parts of a write's or a balance read's reply.
struct LedgerReply {
  int64_t position = 0;
  Bytes status;
  int64_t balance = 0;
};
LedgerReply parse_reply(const Attempt& attempt);

template <typename... Indexes>
constexpr HostMask get_replica_mask(Indexes... indexes) {
  return (get_mask(indexes) | ...);
}
constexpr HostMask get_proxy_mask(uint32_t index) { return get_mask(kMaxReplicas + index); }

// A scripted fault on five replicas, of which replica 0 leads at first, and three proxies. The
// parameter is the seed. After the test, all faults end, the cluster must converge, and the history
// and the replicas' states are checked. CIDREL_TRACE=1, 2 or 3 prints the trace.
class Scenario : public testing::TestWithParam<uint64_t> {
 protected:
  using Arguments = std::initializer_list<ByteView>;
  static constexpr uint64_t kLongLogWriteCount = 55'000;

  Scenario();
  void TearDown() override;

  // Applies `options_`, and waits until the cluster serves.
  void start_cluster();
  // Commits so many writes that a restarted replica has an execution backlog. The history is not
  // verified.
  void start_three_replicas_with_long_log();
  // Starts clients that send without a break, and waits for their first replies.
  void start_load(WorkloadOptions options = {});
  void start_load_without_log_reads(uint32_t client_count = WorkloadOptions{}.client_count);

  ReplicaHost& get_replica(ReplicaIndex index) { return cluster_->get_replica(index); }
  Network& get_network() { return cluster_->get_network(); }
  const Attempt& send_command(uint32_t proxy_index, Arguments arguments);
  // The functions that wait throw at a timeout or a violation, which fails the test.
  Attempt wait_for_reply(const Attempt& attempt);
  LedgerReply call_command(uint32_t proxy_index, Arguments arguments);
  // Commits `count` credits of 1 to `account`, one at a time.
  void commit_credits(uint32_t proxy_index, std::string_view account, int count);
  void wait_until(std::string_view expectation, const std::function<bool()>& condition,
                  Duration timeout = 20s);
  ReplicaHost& wait_for_leader_after(View view);
  void move_leadership_to(ReplicaIndex index);
  void wait_for_convergence();
  // Expects the cluster to wait for unconfirmed disks, and confirms them as the operator. It does
  // nothing with ProtocolOptions::trust_rebooted_disks.
  void expect_wait_and_confirm_disks();
  // The hits of a coverage probe during this test.
  uint64_t count_probe_hits(const std::string& name) const;

  World world_;
  ClusterOptions options_;
  std::optional<Cluster> cluster_;
  std::optional<Workload> workload_;
  bool verifies_history_ = true;

 private:
  void throw_on_violation() const;

  std::map<std::string, uint64_t> initial_probe_counts_;
  int credit_count_ = 0;
};

// Like TEST_P, but runs the test both without and with ProtocolOptions::trust_rebooted_disks.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define TEST_WITH_BOTH_DISK_POLICIES(Suite, Name, seeds)                             \
  class Suite##Name : public Suite {                                                 \
   protected:                                                                        \
    void run_test();                                                                 \
  };                                                                                 \
  INSTANTIATE_TEST_SUITE_P(, Suite##Name, seeds, testing::PrintToStringParamName()); \
  TEST_P(Suite##Name, Default) { run_test(); }                                       \
  TEST_P(Suite##Name, TrustedDisks) {                                                \
    options_.replica.protocol.trust_rebooted_disks = true;                           \
    run_test();                                                                      \
  }                                                                                  \
  void Suite##Name::run_test()
// NOLINTEND(bugprone-macro-parentheses)

}  // namespace cidrel::simulation
