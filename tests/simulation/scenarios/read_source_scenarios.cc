// The replica from which a proxy fetches a LOG.READ, and the duration of that fetch.

#include "check/resp.h"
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

TEST_P(Scenario, RetryOfAPageThatOutlastsTheTimeoutGetsFewerEntries) {
  options_.replica_count = 3;
  options_.proxy.request_timeout = 50ms;
  options_.replica.history.block_bytes = 64;  // A page then needs thousands of disk reads.
  start_cluster();
  for (int number = 1; number <= 10'000; ++number) {
    const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", std::to_string(number), "a", "1"});
    if (number % 20 == 0) wait_for_reply(attempt);
  }
  world_.run_for(1s);
  const auto read_page = [&](int64_t from, ByteView count) {
    return wait_for_reply(send_command(0, {"LOG.READ", std::to_string(from), count})).reply;
  };
  ASSERT_THAT(read_page(1, "10000"), testing::StartsWith("-TIMEOUT"));
  int timeout_count = 1;
  for (int64_t from = 1; from <= 10'000;) {
    const Bytes reply = read_page(from, "10000");
    if (reply.starts_with("-TIMEOUT")) {
      ASSERT_LT(++timeout_count, 5);
      ASSERT_EQ(from, 1) << "later pages must inherit the reduced size";
      continue;
    }
    const int64_t entry_count = check::RespReader(reply).read_array_header();
    ASSERT_GT(entry_count, 0) << reply;
    from += entry_count;
  }
  world_.run_for(1s);
  EXPECT_THAT(read_page(1, "1000"), testing::StartsWith("*1000\r\n"));
}

}  // namespace
}  // namespace cidrel::simulation
