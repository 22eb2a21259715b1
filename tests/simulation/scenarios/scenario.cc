#include "simulation/scenarios/scenario.h"

#include <cstdlib>
#include <stdexcept>

#include "base/coverage.h"
#include "check/resp.h"

namespace cidrel::simulation {
namespace {

TraceLevel read_trace_level() {
  const char* text = std::getenv("CIDREL_TRACE");
  return static_cast<TraceLevel>(text == nullptr ? 0 : std::stoi(text));
}

}  // namespace

INSTANTIATE_TEST_SUITE_P(, Scenario, testing::Values(1, 2, 3), testing::PrintToStringParamName());

LedgerReply parse_reply(const Attempt& attempt) {
  check::RespReader reader(attempt.reply);
  const int64_t element_count = reader.read_array_header();
  LedgerReply reply{reader.read_integer(), Bytes(reader.read_bulk_string())};
  if (element_count > 2) reply.balance = reader.read_integer();
  if (!reader.is_ok()) reply.status = attempt.reply;
  return reply;
}

Scenario::Scenario()
    : world_(GetParam(), read_trace_level()), initial_probe_counts_(get_probe_hit_counts()) {}

void Scenario::TearDown() {
  if (cluster_ && verifies_history_ && !world_.get_violation()) {
    cluster_->heal();
    if (workload_) workload_->stop();
    if (cluster_->wait_for_convergence()) cluster_->verify_history();
  }
  EXPECT_EQ(world_.get_violation().value_or(""), "");
}

void Scenario::start_cluster() {
  cluster_.emplace(world_, options_).start_all();
  wait_for_convergence();
}

void Scenario::start_three_replicas_with_long_log() {
  options_.replica_count = 3;
  options_.replica = {
      .protocol = {.trust_rebooted_disks = options_.replica.protocol.trust_rebooted_disks},
      .wal = {.segment_bytes = 1 << 20}};
  verifies_history_ = false;
  start_cluster();
  for (uint64_t number = 1; number <= kLongLogWriteCount; ++number) {
    const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", std::to_string(number), "a", "1"});
    if (number % 500 == 0) wait_for_reply(attempt);
  }
}

void Scenario::start_load(WorkloadOptions options) {
  options.burst_length = options.burst_period;
  options.think_time = 2ms;
  workload_.emplace(*cluster_, options).start();
  workload_->require_progress(100);
  throw_on_violation();
}

void Scenario::start_load_without_log_reads(uint32_t client_count) {
  start_load({.client_count = client_count, .mix = {.log_read_probability = 0}});
}

const Attempt& Scenario::send_command(uint32_t proxy_index, Arguments arguments) {
  return cluster_->send_command(cluster_->get_proxy(proxy_index), check::encode_command(arguments));
}

Attempt Scenario::wait_for_reply(const Attempt& attempt) {
  wait_until("a reply", [&] { return attempt.is_finished; });
  return attempt;
}

LedgerReply Scenario::call_command(uint32_t proxy_index, Arguments arguments) {
  return parse_reply(wait_for_reply(send_command(proxy_index, arguments)));
}

void Scenario::commit_credits(uint32_t proxy_index, std::string_view account, int count) {
  for (int index = 0; index < count; ++index) {
    const std::string id = fmt::format("credit-{}", ++credit_count_);
    ASSERT_EQ(call_command(proxy_index, {"LEDGER.CREDIT", id, account, "1"}).status, "ok");
  }
}

void Scenario::wait_until(std::string_view expectation, const std::function<bool()>& condition,
                          Duration timeout) {
  cluster_->require(expectation, condition, timeout);
  throw_on_violation();
}

ReplicaHost& Scenario::wait_for_leader_after(View view) {
  wait_until("a new leader", [&] {
    const ReplicaHost* leader = cluster_->find_leader();
    return leader && leader->get_status().view > view;
  });
  return *cluster_->find_leader();
}

void Scenario::move_leadership_to(ReplicaIndex index) {
  View view;
  wait_until("the leader to accept the transfer", [&] {
    ReplicaHost* leader = cluster_->find_leader();
    if (leader) view = leader->get_status().view;
    return leader && leader->transfer_leadership(index);
  });
  ASSERT_EQ(wait_for_leader_after(view).get_index(), index);
}

void Scenario::wait_for_convergence() {
  cluster_->wait_for_convergence();
  throw_on_violation();
}

void Scenario::expect_wait_and_confirm_disks() {
  if (options_.replica.protocol.trust_rebooted_disks) return;
  wait_until("a wait for a disk confirmation", [&] {
    return std::ranges::any_of(cluster_->get_replicas(), [](const ReplicaHost& replica) {
      const ReplicaStatus status = replica.get_status();
      return status.awaits_disk_confirmation && is_unconfirmed(status.disk_state);
    });
  });
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    if (!is_unconfirmed(replica.get_status().disk_state)) continue;
    wait_until("the confirmation", [&] { return replica.confirm_disk(); });
  }
}

uint64_t Scenario::count_probe_hits(const std::string& name) const {
  return get_probe_hit_counts().at(name) - initial_probe_counts_.at(name);
}

void Scenario::throw_on_violation() const {
  if (world_.get_violation()) throw std::runtime_error("the scenario cannot continue");
}

}  // namespace cidrel::simulation
