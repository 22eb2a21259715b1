#include "node/loop_stall_monitor.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "node/metric_snapshot.h"

namespace cidrel {
namespace {

uint64_t count_stalls(const LoopStallMonitor& monitor) {
  MetricSnapshot snapshot;
  monitor.report_metrics(snapshot);
  return snapshot.convert_to_json().at("loop_stall_seconds").at("count");
}

TEST(LoopStallMonitorTest, CountsLatenessButNotRequestedSleep) {
  LoopStallMonitor monitor;
  const MonotonicTime start_time{1h};
  monitor.record_iteration(start_time, kNever);
  monitor.record_iteration(start_time + 1s, start_time + 2s);
  monitor.record_iteration(start_time + 2005ms, MonotonicTime{});
  monitor.record_iteration(start_time + 2015ms, start_time + 2020ms);
  EXPECT_EQ(count_stalls(monitor), 0u);
  monitor.record_iteration(start_time + 2050ms, kNever);
  EXPECT_EQ(count_stalls(monitor), 1u);
}

}  // namespace
}  // namespace cidrel
