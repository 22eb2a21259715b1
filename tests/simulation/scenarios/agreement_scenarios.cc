// Nodes whose configuration or program differs from the cluster's.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::StartsWith;

// A proxy with this application encodes LEDGER.DEBIT as the ledger encodes LEDGER.CREDIT.
class SwappedLedger final : public StateMachine {
 public:
  explicit SwappedLedger(std::string_view name) : name_(name) {}

  std::string_view get_name() const override { return name_; }
  std::vector<CommandSpec> list_commands() const override {
    std::vector<CommandSpec> commands = ledger_.list_commands();
    std::swap(std::ranges::find(commands, "LEDGER.CREDIT", &CommandSpec::name)->name,
              std::ranges::find(commands, "LEDGER.DEBIT", &CommandSpec::name)->name);
    return commands;
  }
  std::vector<std::string_view> list_statuses() const override { return ledger_.list_statuses(); }
  void apply_write(const ParsedCommand& command, StateWriter& state,
                   ReplyWriter& reply) const override {
    ledger_.apply_write(command, state, reply);
  }
  void apply_read(const ParsedCommand& command, StateReader& state,
                  ReplyWriter& reply) const override {
    ledger_.apply_read(command, state, reply);
  }

 private:
  std::string_view name_;
  Ledger ledger_;
};

TEST_P(Scenario, S20ProxyThatListsTooFewReplicasAcknowledgesNothing) {
  options_.proxy.request_timeout = 200ms;
  start_cluster();
  for (const uint32_t index : {0, 1}) {
    ProxyHost& proxy = cluster_->get_proxy(index);
    proxy.crash();
    proxy.override_replica_count(2 * index + 1);
    proxy.start();
  }
  world_.run_for(50ms);
  get_network().isolate_hosts(get_replica_mask(0, 1) | get_proxy_mask(0) | get_proxy_mask(1));
  const Attempt& first = send_command(0, {"LEDGER.CREDIT", "first", "account", "1"});
  const Attempt& second = send_command(1, {"LEDGER.CREDIT", "second", "account", "1"});
  EXPECT_THAT(wait_for_reply(first).reply, StartsWith("-"));
  EXPECT_THAT(wait_for_reply(second).reply, StartsWith("-"));
  EXPECT_FALSE(cluster_->get_proxy(1).get_status().is_ready);
  EXPECT_THAT(cluster_->get_proxy(1).list_mismatches(),
              Contains("r0 at host-0 has replicas r0,r1,r2,r3,r4, but p1 has r0,r1,r2"));
  wait_for_leader_after(View{0});
  EXPECT_EQ(call_command(2, {"LEDGER.CREDIT", "third", "account", "1"}).position, 1);
}

TEST_P(Scenario, S21ProxyOfAnotherApplicationChangesNothing) {
  static const SwappedLedger kRenamed("other/1");
  static const SwappedLedger kSameName(Ledger().get_name());
  options_.proxy.request_timeout = 200ms;
  start_cluster();
  commit_credits(1, "account", 1);
  ProxyHost& proxy = cluster_->get_proxy(0);
  for (const auto& [machine, mismatch] : {std::pair(&kRenamed, "has state machine other/1"),
                                          std::pair(&kSameName, "has command fingerprint")}) {
    proxy.crash();
    proxy.override_state_machine(machine);
    proxy.start();
    EXPECT_THAT(call_command(0, {"LEDGER.DEBIT", mismatch, "account", "1"}).status,
                StartsWith("-"));
    EXPECT_FALSE(proxy.get_status().is_ready);
    EXPECT_THAT(get_replica(0).list_mismatches(), Contains(HasSubstr(mismatch)));
    EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "account"}).balance, 1);
  }
}

TEST_P(Scenario, ReplicaWithWeakerDurabilityCompletesNoQuorum) {
  options_.proxy.request_timeout = 500ms;
  start_cluster();
  ReplicaNodeOptions options = options_.replica;
  options.durability = Durability::kMemory;
  get_replica(1).override_options(options);
  get_replica(1).start();
  world_.run_for(300ms);
  get_replica(3).crash();
  get_replica(4).crash();
  EXPECT_THAT(call_command(0, {"LEDGER.CREDIT", "id", "account", "1"}).status, StartsWith("-"));
  EXPECT_THAT(get_replica(0).list_mismatches(),
              Contains("r1 at host-1 has durability memory, but r0 has disk"));
}

TEST_P(Scenario, DedupRetentionChangesOnlyWithAMajority) {
  start_cluster();
  const LedgerReply original = call_command(0, {"LEDGER.CREDIT", "first", "account", "1"});
  ReplicaNodeOptions options = options_.replica;
  options.storage.dedup_retention.window_commands = 5;
  const auto restart_with_retention = [&](ReplicaIndex index) {
    get_replica(index).override_options(options);
    get_replica(index).start();
    wait_for_convergence();
  };
  const auto retry_after_window = [&] {
    world_.run_for(1500ms);
    commit_credits(0, "other", 20);
    return call_command(0, {"LEDGER.CREDIT", "first", "account", "1"}).position;
  };
  restart_with_retention(1);
  restart_with_retention(2);
  move_leadership_to(1);
  EXPECT_EQ(retry_after_window(), original.position);

  restart_with_retention(3);
  verifies_history_ = false;  // The checker assumes that no ID is forgotten.
  EXPECT_GT(retry_after_window(), original.position);
}

}  // namespace
}  // namespace cidrel::simulation
