#pragma once

#include <functional>

#include "bench/load_runner.h"
#include "bench/stage_breakdown.h"
#include "bench/statistics.h"
#include "bench/verifier.h"

namespace cidrel::bench {

// Runs one LoadPlan, and passes its records to the statistics and the verifier.
class Phase final : LoadObserver {
 public:
  using StartHandler = std::function<void(MonotonicTime, const std::vector<pid_t>& worker_pids)>;

  // `label` begins each line of progress; an empty one prints none. `verifier` may be null.
  Phase(std::string label, LoadPlan plan, Duration warmup, Verifier* verifier,
        bool checks_during_load)
      : label_(std::move(label)),
        plan_(std::move(plan)),
        warmup_(warmup),
        verifier_(verifier),
        checks_during_load_(checks_during_load) {}

  // `stages`, if it is not null, receives the timed commands.
  Status run(StartHandler start_handler = {}, StageBreakdown* stages = nullptr);
  // After a successful run().
  const Statistics& get_statistics() const { return *statistics_; }
  // The longest time by which the streaming check was behind the load.
  Duration get_max_check_lag() const { return max_check_lag_; }

 private:
  void handle_start(MonotonicTime start_time, const std::vector<pid_t>& worker_pids) override;
  void handle_record(const AttemptRecord& record, ByteView reply) override;
  Status handle_progress(MonotonicTime send_time, MonotonicTime receive_time) override;
  bool is_backlogged() const override { return checks_during_load_ && verifier_->is_backlogged(); }

  std::string label_;
  LoadPlan plan_;
  Duration warmup_;
  Verifier* verifier_;
  bool checks_during_load_;
  StartHandler start_handler_;
  StageBreakdown* stages_ = nullptr;
  std::unique_ptr<Statistics> statistics_;
  MonotonicTime start_time_;
  MonotonicTime last_print_time_;
  Duration max_check_lag_{};
};

}  // namespace cidrel::bench
