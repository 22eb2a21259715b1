#include "bench/trend.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace cidrel::bench {
namespace {

// A run of 100 s after a warm-up of 10 s, whose figures equal the time in seconds.
Json make_result() {
  Json result = {{"options", {{"duration_seconds", 100}, {"warmup_seconds", 10}}}};
  for (int end = 20; end <= 110; end += 10) {
    result["latency_by_period"].push_back({{"commands", 5000},
                                           {"failed", 0},
                                           {"p50_us", end - 5},
                                           {"p99_us", end - 2},
                                           {"max_us", end - 1}});
  }
  for (int seconds = 0; seconds < 110; ++seconds) {
    for (const auto& [name, scale] : {std::pair{"replica-0", 1e6}, {"replica-1", 2e6}}) {
      Json& process = result["processes"][name];
      process["seconds"].push_back(seconds);
      process["resident_bytes"].push_back(seconds * scale);
      process["disk_bytes"].push_back(10 * seconds * scale);
    }
  }
  return result;
}

TEST(TrendTest, ReportsEachPeriodAfterTheWarmup) {
  const std::string text = format_trend(make_result());
  EXPECT_EQ(std::ranges::count(text, '\n'), 11);
  EXPECT_THAT(text, testing::ContainsRegex("\n +20 +500 +15 +18 +19 +40 +400 +0\n"));
  EXPECT_THAT(text, testing::ContainsRegex("\n +110 +500 +105 +108 +109 +218 +2180 +0\n"));
}

TEST(TrendTest, ShowsFailuresAndOmitsPeriodsAfterAnInterrupt) {
  Json result = make_result();
  result["latency_by_period"][0].update({{"failed", 10}, {"max_us", nullptr}});
  result["latency_by_period"][9]["commands"] = 0;
  const std::string text = format_trend(result);
  EXPECT_EQ(std::ranges::count(text, '\n'), 10);
  EXPECT_THAT(text, testing::ContainsRegex("\n +20 +499 +15 +18 +failed "));
}

TEST(TrendTest, OmitsShortRuns) {
  Json result = make_result();
  result["options"]["duration_seconds"] = 29;
  EXPECT_EQ(format_trend(result), "");
}

}  // namespace
}  // namespace cidrel::bench
