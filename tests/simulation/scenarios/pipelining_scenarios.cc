// Connections that send further commands while earlier ones are in flight.

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class PipeliningScenario : public Scenario {
 protected:
  static constexpr Duration kRoundTrip = 2ms;

  void start_cluster_and_connect() {
    options_.network = {.delay = kRoundTrip / 2};
    options_.replica.protocol.log_memory_bytes = 4 << 20;
    start_cluster();
    commit_credits(0, "account", 20);
    connection_ = cluster_->open_connection(cluster_->get_proxy(0));
  }

  // Sends credits and balance reads in turn, one every 250 us.
  void send_commands(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string id = fmt::format("pipelined-{}", attempts_.size());
      attempts_.push_back(&cluster_->send_command(
          cluster_->get_proxy(0), *connection_,
          index % 2 == 0 ? check::encode_command({"LEDGER.CREDIT", id, "account", "1"})
                         : check::encode_command({"LEDGER.BALANCE", "account"})));
      world_.run_for(250us);
    }
  }

  void expect_replies_in_order() {
    wait_for_reply(*attempts_.back());
    for (size_t index = 0; index < attempts_.size(); ++index) {
      ASSERT_EQ(parse_reply(*attempts_[index]).balance, 21 + index / 2) << attempts_[index]->reply;
    }
  }

  std::shared_ptr<Connection> connection_;
  std::vector<const Attempt*> attempts_;
};

INSTANTIATE_TEST_SUITE_P(, PipeliningScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(PipeliningScenario, CommandOnASharedConnectionTakesOneCommit) {
  // With the tiny options, new request IDs collide often, and are deferred.
  options_.replica.dedup = {.table_record_count = 4096};
  start_cluster_and_connect();
  const Attempt single = wait_for_reply(send_command(0, {"LOG.TAIL"}));
  send_commands(400);
  expect_replies_in_order();
  const Duration limit = single.receive_time - single.send_time + kRoundTrip / 4;
  EXPECT_GT(std::ranges::count_if(attempts_,
                                  [&](const Attempt* attempt) {
                                    return attempt->receive_time - attempt->send_time < limit;
                                  }),
            360);
}

// The retries are answered first, so each read is resubmitted in a segment of its own.
TEST_P(PipeliningScenario, OldRetriesBetweenReadsTakeFewCommits) {
  constexpr int kRetryCount = 100;
  options_.replica.dedup = {.table_record_count = 256, .resident_position_count = 256};
  start_cluster_and_connect();
  const auto encode_credit = [](int number) {
    return check::encode_command({"LEDGER.CREDIT", fmt::format("old-{}", number), "other", "1"});
  };
  const auto send_pipelined = [&](Bytes command) -> const Attempt& {
    return cluster_->send_command(cluster_->get_proxy(0), *connection_, std::move(command));
  };
  for (int number = 1; number <= 1500; ++number) {
    const Attempt& attempt = send_pipelined(encode_credit(number));
    if (number % 50 == 0) wait_for_reply(attempt);
  }
  const MonotonicTime start_time = world_.get_time();
  for (int number = 1; number <= kRetryCount; ++number) {
    send_pipelined(encode_credit(number));
    attempts_.push_back(&send_pipelined(check::encode_command({"LEDGER.BALANCE", "other"})));
  }
  EXPECT_EQ(parse_reply(wait_for_reply(*attempts_.back())).balance, 1500);
  EXPECT_GT(count_probe_hits("state.retry_answered_out_of_order"), 0);
  EXPECT_LT((world_.get_time() - start_time) / kRoundTrip, kRetryCount / 2);
}

TEST_P(PipeliningScenario, LostBatchesKeepTheOrderAndCauseNoError) {
  start_cluster_and_connect();
  get_network().add_rule({.types = kMessageTypes<Submit>, .probability = 0.2});
  send_commands(400);
  expect_replies_in_order();
  EXPECT_GT(count_probe_hits("state.segment_skipped"), 0);
}

TEST_P(PipeliningScenario, ReadsWhoseRepliesAreLostInAFailoverSeeNoLaterWrite) {
  start_cluster_and_connect();
  send_commands(40);
  get_network().add_rule({.types = kMessageTypes<Reply>, .predicate = [](const Message& message) {
                            return std::get<Reply>(message).view == View{0};
                          }});
  send_commands(40);
  get_replica(0).crash();
  expect_replies_in_order();
  EXPECT_GT(count_probe_hits("state.read_reply_restored"), 0);
}

// Streams displace each other, so most commands are resubmitted, in batches whose known positions
// vary around the oldest cached reply. Each restart repeats the batches whose results were
// lost.
TEST_P(PipeliningScenario, RepeatedReadsKeepTheirOrderAcrossRestartsAndEvictions) {
  options_.replica_count = 3;
  options_.proxy_count = 1;
  options_.proxy.stream_id_increment = 1 << 11;
  options_.replica.dedup.read_reply_cache_bytes = 32 << 10;
  start_cluster();
  start_load(
      {.client_count = 40,
       .max_pipeline_depth = 8,
       .mix = {.read_probability = 0.4, .log_read_probability = 0, .repeat_probability = 0.2}});
  for (int round = 0; round < 20; ++round) {
    const RuleId loss = get_network().add_rule({.destinations = kAllProxies});
    world_.run_for(world_.get_random().draw_log_uniform(1ms, 10ms));
    wait_until("a leader", [&] { return cluster_->find_leader() != nullptr; });
    ReplicaHost& leader = *cluster_->find_leader();
    leader.crash();
    leader.start();
    get_network().remove_rule(loss);
    workload_->require_progress(300);
  }
  EXPECT_GT(count_probe_hits("state.read_reply_lost"), 0);
  EXPECT_GT(count_probe_hits("state.read_reply_restored"), 0);
}

}  // namespace
}  // namespace cidrel::simulation
