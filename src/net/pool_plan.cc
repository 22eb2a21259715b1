#include "net/pool_plan.h"

#include <algorithm>

namespace cidrel {
namespace {

// The pool gives up cores to keep the shared ones below this load.
constexpr size_t kMaxSharedCoreLoad = kLoadPerCore * 3 / 4;
// It does so only until its own have this load, beyond which their queues grow quickly.
constexpr size_t kMaxPooledCoreLoad = kLoadPerCore * 2 / 3;
// Above this load, it takes shared cores that other threads do not need, and at most half of them.
constexpr size_t kGrowthCoreLoad = kLoadPerCore / 2;
// A pool that gives up cores keeps one for this many members, since it takes a second to grow.
constexpr size_t kMembersPerKeptCore = 4;
// A smaller gain is within the noise of the reports, and would keep the members migrating.
constexpr int64_t kMinExchangeGain = kLoadPerCore / 50;

size_t divide_rounding_up(size_t dividend, size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// A member without a report gets the mean load, so that several new ones do not crowd one core.
std::vector<int64_t> estimate_member_loads(const MemberReports& reports) {
  int64_t load_sum = 0;
  int64_t report_count = 0;
  for (const std::optional<MemberReport>& report : reports) {
    load_sum += report ? report->load : 0;
    report_count += report ? 1 : 0;
  }
  std::vector<int64_t> loads;
  loads.reserve(reports.size());
  for (const std::optional<MemberReport>& report : reports)
    loads.push_back(report ? report->load : load_sum / std::max<int64_t>(report_count, 1));
  return loads;
}

// It names a core by its index among the cores of the pool.
class CoreAssignment {
 public:
  CoreAssignment(const MemberReports& reports, std::span<const int> cores)
      : member_loads_(estimate_member_loads(reports)),
        core_loads_(cores.size()),
        member_counts_(cores.size()) {
    for (size_t member = 0; member < reports.size(); ++member) {
      const std::optional<MemberReport>& report = reports[member];
      const auto reported_core = report ? std::ranges::find(cores, report->core) : cores.end();
      const size_t core =
          reported_core != cores.end() ? reported_core - cores.begin() : member % cores.size();
      core_indexes_.push_back(core);
      core_loads_[core] += member_loads_[member];
      ++member_counts_[core];
    }
  }

  // Makes the best move or swap of a member of `core`. Returns false if none gains enough.
  bool relieve_core(size_t core) {
    Exchange best{.gain = kMinExchangeGain};
    const auto consider_exchange = [&](size_t member, size_t target_core,
                                       std::optional<size_t> partner) {
      const int64_t moved_load = member_loads_[member] - (partner ? member_loads_[*partner] : 0);
      const int64_t gain =
          std::min(moved_load, core_loads_[core] - core_loads_[target_core] - moved_load);
      if (gain > best.gain) best = {gain, member, target_core, partner};
    };
    for (size_t member = 0; member < core_indexes_.size(); ++member) {
      if (core_indexes_[member] != core) continue;
      for (size_t target_core = 0; target_core < core_loads_.size(); ++target_core) {
        if (member_counts_[target_core] < kMaxMembersPerPooledCore)
          consider_exchange(member, target_core, std::nullopt);
      }
      for (size_t partner = 0; partner < core_indexes_.size(); ++partner)
        consider_exchange(member, core_indexes_[partner], partner);
    }
    if (best.gain == kMinExchangeGain) return false;
    move_member(best.member, best.target_core);
    if (best.partner) move_member(*best.partner, core);
    return true;
  }

  const std::vector<size_t>& get_core_indexes() const { return core_indexes_; }

 private:
  struct Exchange {
    int64_t gain = 0;  // By how much the higher load of the two cores falls.
    size_t member = 0;
    size_t target_core = 0;
    std::optional<size_t> partner;  // It moves the other way.
  };

  void move_member(size_t member, size_t core) {
    size_t& core_index = core_indexes_[member];
    core_loads_[core_index] -= member_loads_[member];
    --member_counts_[core_index];
    core_index = core;
    core_loads_[core] += member_loads_[member];
    ++member_counts_[core];
  }

  const std::vector<int64_t> member_loads_;
  std::vector<size_t> core_indexes_;
  std::vector<int64_t> core_loads_;
  std::vector<size_t> member_counts_;
};

}  // namespace

size_t choose_pool_size(const CorePool& pool, const MemberReports& reports, size_t unreserved_count,
                        size_t free_count) {
  const auto count_remaining_cores = [&](size_t shared_count) {
    return unreserved_count - std::min(unreserved_count, shared_count);
  };
  const size_t default_count =
      std::min(free_count, count_remaining_cores(pool.background_core_count));
  if (pool.member_count > default_count * kMaxMembersPerPooledCore) return 0;
  size_t pool_load = 0;
  size_t background_load = 0;
  for (const std::optional<MemberReport>& report : reports) {
    pool_load += report ? report->load : 0;
    background_load = std::max<size_t>(background_load, report ? report->background_load : 0);
  }
  if (background_load == 0) return default_count;
  const size_t spare_count =
      count_remaining_cores(divide_rounding_up(background_load, kMaxSharedCoreLoad));
  if (spare_count < default_count) {
    const size_t needed_count =
        std::max(divide_rounding_up(pool_load, kMaxPooledCoreLoad),
                 divide_rounding_up(pool.member_count, kMembersPerKeptCore));
    return std::clamp(needed_count, spare_count, default_count);
  }
  const size_t max_count =
      std::min({spare_count, free_count, default_count + pool.background_core_count / 2});
  return std::clamp(divide_rounding_up(pool_load, kGrowthCoreLoad), default_count, max_count);
}

std::vector<int> assign_pool_cores(const MemberReports& reports, std::span<const int> cores) {
  CoreAssignment assignment(reports, cores);
  // Each exchange lowers the sum of the squared core loads, so the loop ends.
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (size_t core = 0; core < cores.size(); ++core) has_changed |= assignment.relieve_core(core);
  }
  std::vector<int> member_cores;
  member_cores.reserve(reports.size());
  for (const size_t index : assignment.get_core_indexes()) member_cores.push_back(cores[index]);
  return member_cores;
}

}  // namespace cidrel
