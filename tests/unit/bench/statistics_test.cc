#include "bench/statistics.h"

#include <gmock/gmock.h>

namespace cidrel::bench {
namespace {

constexpr MonotonicTime kStart(100s);

// The warm-up lasts 1 s.
class StatisticsTest : public testing::Test {
 protected:
  void add_command(Duration scheduled, Duration latency, ByteView reply = "+OK\r\n",
                   Duration send_lag = 0s, bool has_failed_earlier = false) {
    statistics_.add_record({.is_final = true,
                            .has_failed_earlier = has_failed_earlier,
                            .scheduled_time = kStart + scheduled,
                            .send_time = kStart + scheduled + send_lag,
                            .receive_time = kStart + scheduled + latency,
                            .request = {.kind = CommandKind::kDebit}},
                           reply);
  }
  Json get_result() {
    statistics_.close_intervals(kNever);
    return statistics_.to_json();
  }

  Statistics statistics_{{.endpoints = {.servers = {{}}}, .steps = {{10s, 1000}}}, kStart, 1s};
};

TEST_F(StatisticsTest, MeasuresFromTheScheduledSendAfterTheWarmup) {
  add_command(500ms, 1s);
  add_command(2s, 5ms, "+OK\r\n", 4ms);
  const Json result = get_result();
  EXPECT_EQ(result["latency"]["commands"], 1);
  EXPECT_EQ(result["latency"]["max_us"], 5000);
  EXPECT_EQ(result["valid"], false);
}

TEST_F(StatisticsTest, RanksFailedCommandsAsSlowest) {
  for (int index = 0; index < 98; ++index) add_command(2s, 100us);
  add_command(2s, 1us, "-NOSPACE text\r\n");
  add_command(2s, 1us, "+OK\r\n", 0s, true);
  const Json result = get_result();
  EXPECT_NEAR(result["latency"]["p90_us"].get<double>(), 100, 3);
  EXPECT_TRUE(result["latency"]["p99_us"].is_null());
  EXPECT_EQ(result["latency"]["failed"], 2);
  EXPECT_EQ(result["errors"]["NOSPACE"], 1);
  EXPECT_EQ(result["valid"], true);
}

TEST_F(StatisticsTest, ComputesTheQuantilesOfEachPeriodOverAllItsCommands) {
  for (int index = 0; index < 90; ++index) add_command(1s + index * 10ms, index < 2 ? 9ms : 100us);
  add_command(1900ms, 2ms);
  const Json periods = get_result()["latency_by_period"];
  ASSERT_EQ(periods.size(), 10);
  EXPECT_EQ(periods[0]["commands"], 90);
  EXPECT_NEAR(periods[0]["p99_us"].get<double>(), 9000, 200);
  EXPECT_EQ(periods[1]["max_us"], 2000);
}

TEST_F(StatisticsTest, FindsTheStallAndRecoveryOfAFailover) {
  for (Duration time = 0s; time < 4s; time += 1ms) {
    Duration latency = time >= 2050ms && time < 2200ms ? 900us : 100us;
    if (time >= 2s && time < 2050ms) latency = 2050ms - time;
    add_command(time, latency);
  }
  const Json result = get_result();
  EXPECT_NEAR(result["longest_gap_ms"].get<double>(), 50.9, 0.001);
  EXPECT_EQ(result["timeline"]["replies"][201], 0);
  EXPECT_EQ(result["timeline"]["p50_us"][210], 900);
  EXPECT_EQ(statistics_.compute_recovery_time(kStart + 2s, kStart + 2s), 200ms);
}

TEST_F(StatisticsTest, CountsAnOutageAtTheEndAsAGap) {
  add_command(1s, 1ms);
  add_command(5s, 1s, "");
  EXPECT_EQ(get_result()["longest_gap_ms"], 3999);
}

}  // namespace
}  // namespace cidrel::bench
