#pragma once

#include <atomic>
#include <mutex>

#include "base/time.h"
#include "net/pool_plan.h"
#include "os/descriptor.h"

namespace cidrel {

// Chooses the pooled core of one polling thread. In each period, the members of a host publish
// their loads as local names (local_names.h). With the next, all move as those reports require.
class PoolMember {
 public:
  static constexpr Duration kReportPeriod = 500ms;

  explicit PoolMember(const CorePool& pool);

  // These three are for the polling thread.
  void record_work(Duration duration) { work_time_ += duration; }
  // Returns nothing if the pool has too few cores. Call it several times in each kReportPeriod.
  std::optional<int> choose_core(MonotonicTime now);
  void withdraw_report();

  // For another thread, since it reads files. Call it twice in each kReportPeriod.
  void collect_reports(MonotonicTime now);

 private:
  void publish_report(MonotonicTime now);
  void measure_background_load(MonotonicTime now);

  const CorePool pool_;

  // Of the polling thread.
  MemberReports reports_;
  int core_ = 0;
  std::vector<int> pooled_cores_;  // Of the plan that gave `core_`. Empty if that is outdated.
  std::optional<MonotonicTime> period_start_time_;
  Duration work_time_{};  // Since `period_start_time_`.
  Descriptor report_socket_;

  // Of the collecting thread.
  MonotonicTime idle_sample_time_;
  Duration sampled_idle_time_{};

  std::atomic<size_t> shared_core_count_ = 0;  // Neither reserved nor pooled. 0 outside the pool.
  std::atomic<uint32_t> background_load_ = 0;
  std::mutex mutex_;
  std::optional<MemberReports> collected_reports_;
};

}  // namespace cidrel
