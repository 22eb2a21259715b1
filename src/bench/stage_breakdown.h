#pragma once

#include <map>

#include "bench/attempt_record.h"
#include "bench/statistics.h"
#include "proxy/command_tracer.h"

namespace cidrel::bench {

// Tells where the median command spent its time. It joins a sample of the client's writes with the
// proxies' traces of the same writes, and averages each stage over those between the 45th and the
// 55th percentile of latency. Unlike the medians of the stages, these means add up to the median.
class StageBreakdown {
 public:
  explicit StageBreakdown(double expected_command_count);

  uint64_t get_sample_interval() const { return sample_interval_; }

  // `record` is a timed command that succeeded at its first attempt.
  void add_record(const AttemptRecord& record);
  // Call it after the last add_record(). `shares_clock` says that the proxy is on this machine.
  void add_trace(const CommandTrace& trace, uint16_t proxy, bool shares_clock);

  // Returns an object from the name of each stage to its microseconds, in the order of the stages.
  // It is empty if no trace matched a record.
  Json compute_median_stages() const;

 private:
  struct Sample {
    AttemptRecord record;
    std::optional<CommandTrace> trace;
  };

  uint64_t sample_interval_;
  std::map<uint64_t, Sample> samples_;  // By the hash of the request ID.
  bool shares_clock_ = true;
};

}  // namespace cidrel::bench
