#include "net/pool_member.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "net/core_reservation.h"
#include "net/local_names.h"
#include "os/thread_usage.h"

namespace cidrel {
namespace {

constexpr std::string_view kReportPrefix = "member ";
// Early in a period, some members still have the report of the previous one.
constexpr Duration kPublicationDelay = 60ms;
// A shorter measurement of the load is noise.
constexpr Duration kMinReportDuration = 100ms;
// For each measurement. Checkpoints come in bursts, between which the pool should not grow.
constexpr uint32_t kBackgroundLoadDecay = kLoadPerCore / 10;

int64_t get_period_index(MonotonicTime time) {
  return time.time_since_epoch() / PoolMember::kReportPeriod;
}

uint32_t compute_load(Duration busy_time, Duration elapsed) {
  return static_cast<uint32_t>(busy_time / (elapsed / kLoadPerCore));
}

// The members with one index in several clusters share a core, so their loads add up.
MemberReports read_reports(size_t member_count) {
  MemberReports reports(member_count);
  for (const std::string& text : list_local_names(kReportPrefix)) {
    size_t member = 0;
    MemberReport report;
    if (!(std::istringstream(text) >> member >> report.core >> report.load >>
          report.background_load) ||
        member >= member_count || report.load > kLoadPerCore) {
      continue;
    }
    if (const std::optional<MemberReport>& other = reports[member]) report.load += other->load;
    reports[member] = report;
  }
  return reports;
}

}  // namespace

// A proxy that the configuration does not list has the index `member_count`.
PoolMember::PoolMember(const CorePool& pool)
    : pool_(pool), reports_(std::max(pool.member_count, pool.member_index + 1)) {}

std::optional<int> PoolMember::choose_core(MonotonicTime now) {
  const bool has_period_ended = period_start_time_ &&
                                get_period_index(now) > get_period_index(*period_start_time_) &&
                                now - *period_start_time_ >= kMinReportDuration;
  if (has_period_ended || !period_start_time_) {
    const std::lock_guard lock(mutex_);
    if (collected_reports_) reports_ = *std::exchange(collected_reports_, std::nullopt);
    pooled_cores_.clear();
  }
  UnreservedCores cores = list_unreserved_cores();
  const size_t core_count = choose_pool_size(pool_, reports_, cores.count, cores.free_cores.size());
  if (core_count == 0) {
    withdraw_report();
    return std::nullopt;
  }
  cores.free_cores.resize(core_count);
  if (pooled_cores_ != cores.free_cores) {
    pooled_cores_ = std::move(cores.free_cores);
    core_ = assign_pool_cores(reports_, pooled_cores_)[pool_.member_index];
  }
  shared_core_count_ = cores.count - core_count;
  if (has_period_ended) publish_report(now);
  if (has_period_ended || !period_start_time_) {
    period_start_time_ = now;
    work_time_ = 0ns;
  }
  return core_;
}

void PoolMember::publish_report(MonotonicTime now) {
  const uint32_t load = std::min(compute_load(work_time_, now - *period_start_time_), kLoadPerCore);
  report_socket_ = {};
  report_socket_ = bind_local_name(fmt::format("{}{} {} {} {}", kReportPrefix, pool_.member_index,
                                               core_, load, background_load_.load()));
}

void PoolMember::withdraw_report() {
  report_socket_ = {};
  period_start_time_.reset();
  shared_core_count_ = 0;
}

void PoolMember::collect_reports(MonotonicTime now) {
  if (shared_core_count_ == 0 || now.time_since_epoch() % kReportPeriod < kPublicationDelay) return;
  MemberReports reports = read_reports(std::max(pool_.member_count, pool_.member_index + 1));
  // One member measures for all.
  if (std::none_of(reports.begin(), reports.begin() + static_cast<ptrdiff_t>(pool_.member_index),
                   std::mem_fn(&std::optional<MemberReport>::has_value))) {
    measure_background_load(now);
  } else {
    background_load_ = 0;
  }
  const std::lock_guard lock(mutex_);
  collected_reports_ = std::move(reports);
}

// Polled cores are never idle under load, so all idle time is that of the shared cores.
void PoolMember::measure_background_load(MonotonicTime now) {
  const Duration elapsed = now - idle_sample_time_;
  if (elapsed < kMinReportDuration) return;
  idle_sample_time_ = now;
  const Duration total_idle_time = read_idle_time();
  const Duration idle_time = total_idle_time - std::exchange(sampled_idle_time_, total_idle_time);
  if (elapsed > 4 * kReportPeriod) return;
  const Duration busy_time = elapsed * static_cast<int64_t>(shared_core_count_) - idle_time;
  const uint32_t previous_load = background_load_;
  background_load_ = std::max({compute_load(std::max(busy_time, 0ns), elapsed),
                               previous_load - std::min(previous_load, kBackgroundLoadDecay), 1U});
}

}  // namespace cidrel
