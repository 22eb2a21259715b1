#include "bench/phase.h"

#include "base/metrics.h"

namespace cidrel::bench {

Status Phase::run(StartHandler start_handler, StageBreakdown* stages) {
  stages_ = stages;
  start_handler_ = std::move(start_handler);
  CIDREL_RETURN_IF_ERROR(run_load(plan_, *this));
  statistics_->close_intervals(kNever);
  return checks_during_load_ ? verifier_->stop_checking() : Status();
}

void Phase::handle_start(MonotonicTime start_time, const std::vector<pid_t>& worker_pids) {
  start_time_ = last_print_time_ = start_time;
  statistics_ = std::make_unique<Statistics>(plan_, start_time, warmup_);
  if (checks_during_load_) verifier_->start_checking();
  if (start_handler_) start_handler_(start_time, worker_pids);
}

void Phase::handle_record(const AttemptRecord& record, ByteView reply) {
  if (statistics_->add_record(record, reply) && stages_) stages_->add_record(record);
  if (verifier_) verifier_->add_record(record, reply);
}

Status Phase::handle_progress(MonotonicTime send_time, MonotonicTime receive_time) {
  statistics_->close_intervals(receive_time);
  const Duration check_lag =
      checks_during_load_ ? receive_time - std::max(start_time_, verifier_->get_checked_time())
                          : 0s;
  max_check_lag_ = std::max(max_check_lag_, check_lag);
  const int64_t second = (receive_time - start_time_) / 1s;
  if (!label_.empty() && second > (last_print_time_ - start_time_) / 1s) {
    const Duration elapsed = receive_time - std::exchange(last_print_time_, receive_time);
    fmt::print(stderr, "{:<8}{:>5} s {}{}\n", Duration(second * 1s) <= warmup_ ? "warm-up" : label_,
               second, statistics_->take_progress_line(elapsed),
               checks_during_load_ ? fmt::format("   check lag {:.1f} s, {} entries, {} violations",
                                                 convert_to_seconds(check_lag),
                                                 verifier_->get_checked_entry_count(),
                                                 verifier_->get_violation_count())
                                   : "");
  }
  return verifier_ ? verifier_->seal(send_time) : Status();
}

}  // namespace cidrel::bench
