// Reads whose results are much larger than their commands.

#include <set>

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LargeResultScenario : public Scenario {
 protected:
  // Makes each LEDGER.GETHOLD return about 140 bytes.
  void start_cluster_with_hold() {
    start_cluster();
    const std::string account(128, 'a');
    call_command(0, {"LEDGER.CREDIT", "funds", account, "10"});
    call_command(0, {"LEDGER.HOLD", "h", account, "5"});
  }

  // Returns the last one.
  const Attempt& send_reads(int count, uint32_t proxy_index = 0) {
    ProxyHost& proxy = cluster_->get_proxy(proxy_index);
    const auto connection = connections_.emplace_back(cluster_->open_connection(proxy));
    connection->may_split_input = false;
    const Bytes command = check::encode_command({"LEDGER.GETHOLD", "h"});
    for (int index = 1; index < count; ++index) cluster_->send_command(proxy, *connection, command);
    return cluster_->send_command(proxy, *connection, command);
  }

  RuleId drop_large_results() {
    return get_network().add_rule(
        {.types = kMessageTypes<Reply>, .predicate = [](const Message& message) {
           const auto& results = std::get<Reply>(message).results;
           return !results.empty() && results.front().results.size() > 4096;
         }});
  }

  double count_executed_reads() { return get_replica(0).collect_metrics().at("state_reads_total"); }

  std::vector<std::shared_ptr<Connection>> connections_;
};

INSTANTIATE_TEST_SUITE_P(, LargeResultScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

// Another execution would have another index, so its fragments could not complete the first
// message.
TEST_P(LargeResultScenario, ResendRepeatsTheFirstResultAfterManyCommits) {
  options_.replica.protocol.max_uncommitted_bytes = 1 << 20;
  start_cluster_with_hold();
  const double first_count = count_executed_reads();
  const RuleId rule = drop_large_results();
  const Attempt& last_read = send_reads(100);
  // The credits use another connection, so they could be ordered before the reads.
  wait_until("the reads' execution", [&] { return count_executed_reads() - first_count >= 100; });
  commit_credits(1, "other", 300);
  get_network().remove_rule(rule);
  EXPECT_EQ(parse_reply(wait_for_reply(last_read)).position, 2);
  EXPECT_EQ(count_executed_reads() - first_count, 100);
}

// Only the fragments of identical messages add up.
TEST_P(LargeResultScenario, ResentResultsAreIdenticalMessages) {
  start_cluster_with_hold();
  const auto messages = std::make_shared<std::multiset<Bytes>>();
  get_network().add_observer([messages](HostIndex, HostMask, const Message& message) {
    const Reply* reply = std::get_if<Reply>(&message);
    if (reply != nullptr && !reply->results.empty() && reply->results.front().results.size() > 4096)
      messages->insert(encode_values(*reply));
  });
  drop_large_results();
  send_reads(100);
  wait_until("the first result", [&] { return !messages->empty(); });
  commit_credits(1, "other", 300);
  const size_t message_count = messages->size();
  wait_until("another resend", [&] { return messages->size() > message_count; });
  EXPECT_EQ(messages->count(*messages->begin()), messages->size());
}

TEST_P(LargeResultScenario, DeliveredResultsDoNotDisplaceOneThatWasResent) {
  options_.replica.protocol.max_uncommitted_bytes = 64 << 10;
  start_cluster_with_hold();
  const double first_count = count_executed_reads();
  const RuleId rule = drop_large_results();
  const Attempt& last_read = send_reads(100);
  world_.run_for(200ms);
  // Each of these results has about 2,800 bytes, and is not dropped.
  for (int count = 0; count < 50; ++count) wait_for_reply(send_reads(20));
  get_network().remove_rule(rule);
  EXPECT_EQ(parse_reply(wait_for_reply(last_read)).position, 2);
  EXPECT_EQ(count_executed_reads() - first_count, 100 + 50 * 20);
}

// The first proxy resends nothing until the delivered results have exceeded the bound twice.
TEST_P(LargeResultScenario, DeliveredResultsDoNotDisplaceOneBeforeItsResend) {
  options_.replica.protocol.max_uncommitted_bytes = 64 << 10;
  start_cluster_with_hold();
  const double first_count = count_executed_reads();
  const RuleId replies = get_network().add_rule({.destinations = get_proxy_mask(0)});
  const Attempt& last_read = send_reads(100);
  for (int count = 0; count < 50; ++count) wait_for_reply(send_reads(20, 1));
  get_network().remove_rule(replies);
  EXPECT_EQ(parse_reply(wait_for_reply(last_read)).position, 2);
  EXPECT_EQ(count_executed_reads() - first_count, 100 + 50 * 20);
}

TEST_P(LargeResultScenario, CommittedResultBeyondTheBoundIsNotKept) {
  options_.replica.protocol.max_uncommitted_bytes = 8 << 10;
  // The first seed forwards batches, whose results are kept with their group.
  if (GetParam() == 1) options_.replica.protocol.forwarding_datagram_rate = 0;
  start_cluster_with_hold();
  const double first_count = count_executed_reads();
  const RuleId rule = drop_large_results();
  const Attempt& last_read = send_reads(100);
  wait_until("a second execution", [&] { return count_executed_reads() - first_count >= 200; }, 1s);
  get_network().remove_rule(rule);
  EXPECT_EQ(parse_reply(wait_for_reply(last_read)).position, 2);
}

TEST_P(LargeResultScenario, ExecutionPausesAtTheBoundOnUncommittedResults) {
  constexpr int kBatchCount = 10;
  constexpr int kReadsPerBatch = 100;
  options_.replica.protocol.max_uncommitted_bytes = 1 << 20;
  options_.replica.storage.speculative_memory_bytes = 40'000;
  start_cluster_with_hold();
  const double first_count = count_executed_reads();
  const RuleId rule = get_network().add_rule({.types = kMessageTypes<SyncAck>});
  std::vector<const Attempt*> last_reads;
  for (int count = 0; count < kBatchCount; ++count) {
    last_reads.push_back(&send_reads(kReadsPerBatch));
    world_.run_for(2ms);
  }
  world_.run_for(3 * options_.replica.protocol.disk_stall_timeout);
  EXPECT_LE(count_executed_reads() - first_count, 2 * kReadsPerBatch);
  get_network().remove_rule(rule);
  for (const Attempt* read : last_reads) EXPECT_EQ(parse_reply(wait_for_reply(*read)).position, 2);
  EXPECT_EQ(get_replica(0).collect_metrics().at("replica_view"), 0) << "the pause is no stall";
}

}  // namespace
}  // namespace cidrel::simulation
