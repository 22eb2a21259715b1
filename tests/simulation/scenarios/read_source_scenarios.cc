// The replica from which a proxy fetches a LOG.READ, and the duration of that fetch.

#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

TEST_P(Scenario, LogReadsAvoidFollowersWhoseExecutionLags) {
  start_cluster();
  // One of the two pairs contains the nearest follower.
  for (const ReplicaIndex first_index : {1U, 3U}) {
    get_replica(first_index).delay_storage_queue(ReplicaHost::kRequests, 1s);
    get_replica(first_index + 1).delay_storage_queue(ReplicaHost::kRequests, 1s);
    for (int round = 0; round < 20; ++round) {
      const std::string id = fmt::format("credit-{}-{}", first_index, round);
      const int64_t position = call_command(0, {"LEDGER.CREDIT", id, "a", "1"}).position;
      world_.run_for(30ms);
      if (round < 10) continue;
      EXPECT_THAT(
          wait_for_reply(send_command(0, {"LOG.READ", std::to_string(position), "1"})).reply,
          testing::HasSubstr(id));
    }
    world_.run_for(1s);
  }
  EXPECT_EQ(count_probe_hits("proxy.log_source_lagging"), 0);
}

// An expected failure: see journal/bugs/seed_29434.md.
TEST_P(Scenario, KnownIssuePageThatOutlastsTheTimeoutFailsAtEveryRetry) {
  options_.replica_count = 3;
  options_.proxy.request_timeout = 50ms;
  options_.replica.history.block_bytes = 64;  // A page then needs thousands of disk reads.
  verifies_history_ = false;                  // The check reads pages of 10,000 entries.
  start_cluster();
  for (int number = 1; number <= 10'000; ++number) {
    const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", std::to_string(number), "a", "1"});
    if (number % 20 == 0) wait_for_reply(attempt);
  }
  world_.run_for(1s);
  const auto read_page = [&](ByteView count) {
    return wait_for_reply(send_command(0, {"LOG.READ", "1", count})).reply;
  };
  int timeout_count = 0;
  for (int attempt = 0; attempt < 5; ++attempt)
    timeout_count += read_page("10000").starts_with("-TIMEOUT");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(timeout_count, 5), "timeout_count");
  world_.run_for(1s);
  EXPECT_THAT(read_page("1000"), testing::StartsWith("*1000\r\n"));
}

}  // namespace
}  // namespace cidrel::simulation
