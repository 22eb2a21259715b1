#include "gated_runner_factory.h"

#include <algorithm>
#include <array>

#include "base/task_context.h"
#include "clock/software_clock.h"

namespace cidrel {
namespace {

constexpr Duration kPeriod = 900ms;
constexpr Duration kOpenEnd = 600ms;
constexpr Duration kSettlingEnd = 650ms;
// A filter update has no pauses, so it must start early enough to end while the gate is open.
constexpr Duration kFilterStartEnd = 400ms;

constexpr auto kGatedNames =
    std::to_array<std::string_view>({"checkpoint", "dedup-filter", "dedup-merge", "dedup-seal",
                                     "history-retain", "state-merge", "storage-remove"});

class GatedRunner final : public TaskRunner {
 public:
  GatedRunner(std::unique_ptr<TaskRunner> runner, Duration start_end)
      : start_end_(start_end), inner_(*runner), owned_runner_(std::move(runner)) {}

  void submit(std::function<void()> work, std::function<void()> completion) override {
    inner_.submit(
        [this, work = std::move(work)] {
          const TaskContext context(*this, TaskContext::find_current()->get_priority());
          wait_for_gate(start_end_);
          work();
        },
        std::move(completion));
  }
  bool pause_for(Duration duration) override {
    return inner_.pause_for(duration) && wait_for_gate(kOpenEnd);
  }

 private:
  bool wait_for_gate(Duration open_end) {
    const Duration offset = read_monotonic_time().time_since_epoch() % kPeriod;
    return offset < open_end || inner_.pause_for(kPeriod - offset);
  }

  const Duration start_end_;
  TaskRunner& inner_;  // A task still uses it while `owned_runner_` is being destroyed.
  std::unique_ptr<TaskRunner> owned_runner_;
};

}  // namespace

GatePhase get_gate_phase(MonotonicTime time) {
  const Duration offset = time.time_since_epoch() % kPeriod;
  if (offset < kOpenEnd) return GatePhase::kOpen;
  return offset < kSettlingEnd ? GatePhase::kSettling : GatePhase::kClosed;
}

std::unique_ptr<TaskRunner> GatedRunnerFactory::create_runner(std::string_view name,
                                                              TaskPriority priority) {
  std::unique_ptr<TaskRunner> runner = factory_.create_runner(name, priority);
  if (std::ranges::count(kGatedNames, name) == 0) return runner;
  return std::make_unique<GatedRunner>(std::move(runner),
                                       name == "dedup-filter" ? kFilterStartEnd : kOpenEnd);
}

}  // namespace cidrel
