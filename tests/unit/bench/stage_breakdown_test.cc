#include "bench/stage_breakdown.h"

#include <gtest/gtest.h>

namespace cidrel::bench {
namespace {

// Command `index` waits `index` us in the proxy, and 21 us elsewhere.
Json compute_stages(bool shares_clock, uint16_t tracing_proxy) {
  StageBreakdown stages(101);
  const Duration clock_offset = shares_clock ? 0s : 5s;
  for (int64_t index = 100; index >= 0; --index) {
    const MonotonicTime start_time(index * 1ms);
    const Duration queue_time = index * 1us;
    const Request request{.id = {static_cast<uint64_t>(index), 0}};
    stages.add_record({.scheduled_time = start_time,
                       .send_time = start_time + 1us,
                       .receive_time = start_time + queue_time + 21us,
                       .request = request});
    const UuidText id = format_uuid(request.id);
    const MonotonicTime arrival_time = start_time + clock_offset + 3us;
    stages.add_trace({.id_hash = compute_checksum({id.data(), id.size()}),
                      .arrival_time = arrival_time,
                      .submit_time = arrival_time + queue_time,
                      .commit_time = arrival_time + queue_time + 15us,
                      .reply_delay = 4us},
                     tracing_proxy, shares_clock);
  }
  return stages.compute_median_stages();
}

TEST(StageBreakdown, StagesAddUpToTheMedian) {
  EXPECT_EQ(compute_stages(true, 0), (Json{{"send_lag", 1},
                                           {"to_proxy", 2},
                                           {"proxy_queue", 50},
                                           {"replication", 11},
                                           {"from_replica", 4},
                                           {"to_client", 3}}));
}

TEST(StageBreakdown, CancelsTheClockOffsetOfAnotherMachine) {
  EXPECT_EQ(compute_stages(false, 0), (Json{{"send_lag", 1},
                                            {"client_round_trip", 5},
                                            {"proxy_queue", 50},
                                            {"replication", 11},
                                            {"from_replica", 4}}));
}

TEST(StageBreakdown, IgnoresRetriesThroughAnotherProxy) {
  EXPECT_TRUE(compute_stages(true, 1).empty());
}

}  // namespace
}  // namespace cidrel::bench
