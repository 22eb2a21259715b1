#include "bench/schedule.h"

#include <gmock/gmock.h>

#include "bench/profiles.h"

namespace cidrel::bench {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

std::vector<RateStep> plan_steps(const BenchOptions& options) {
  return plan_rate_steps(options, *build_schedule(options));
}

TEST(ScheduleTest, EachDistinctOffsetBeginsAStep) {
  const BenchOptions options{.faults = {"kill-leader"},
                             .schedule = {"8:restart", "5:rate=700", "10%:rate=300"},
                             .rate = 100,
                             .duration_seconds = 10,
                             .warmup_seconds = 0};
  EXPECT_THAT(
      plan_steps(options),
      ElementsAre(FieldsAre(1s, 100, "start"), FieldsAre(4s, 300, "rate=300"),
                  FieldsAre(3s, 700, "rate=700, kill-leader"), FieldsAre(2s, 700, "restart")));
}

TEST(ScheduleTest, ZoneReturnsAfter20SecondsAndTheLeaderDies8SecondsLater) {
  EXPECT_THAT(plan_steps(*get_profile("zone-return")),
              ElementsAre(FieldsAre(2s, 3e5, ""), FieldsAre(5s, 3e5, "start"),
                          FieldsAre(20s, 3e5, "kill-followers"), FieldsAre(8s, 3e5, "restart"),
                          FieldsAre(7s, 3e5, "kill-leader")));
}

TEST(ScheduleTest, ErrorQuotesAMalformedEvent) {
  for (const char* text : {"5", ":heal", "-1:heal", "60:heal", "100%:heal", "nan:heal", "5s:heal",
                           "5:", "5:reboot", "5:rate=0", "5:rate=1e10", "5:rate=x"}) {
    const auto events = build_schedule({.schedule = {text}});
    ASSERT_FALSE(events) << text;
    EXPECT_THAT(events.get_error().message, testing::StartsWith(fmt::format("--at \"{}\"", text)));
  }
}

TEST(ScheduleTest, RefusesAnActionThatTheRunCannotApply) {
  EXPECT_FALSE(build_schedule({.schedule = {"1:rate=5"}, .rate = 0}));
  EXPECT_FALSE(build_schedule({.client = {.addresses = {"127.0.0.1:1"}}, .schedule = {"1:heal"}}));
  EXPECT_FALSE(build_schedule({.client = {.config_path = "a.toml"}, .schedule = {"1:restart"}}));
  EXPECT_TRUE(build_schedule({.target = "floor", .schedule = {"1:rate=5"}}));
}

}  // namespace
}  // namespace cidrel::bench
