#include "simulation/world.h"

#include "base/logging.h"

namespace cidrel::simulation {

World::World(uint64_t seed, TraceLevel trace_level) : scheduler_(seed), trace_level_(trace_level) {
  set_log_sink([this](LogLevel, std::string_view event, std::string_view message) {
    trace("{} logs {}: {}", running_host_, event, message);
    if (event == "commits_lost") log_refusal_ = message;
    if (log_observer_) log_observer_(event, message);
  });
}

World::~World() { set_log_sink({}); }

bool World::wait_until(const std::function<bool()>& condition, Duration timeout) {
  return scheduler_.run_until([&] { return violation_ || condition(); }, timeout) && !violation_;
}

void World::run_for(Duration duration) {
  wait_until([] { return false; }, duration);
}

std::function<bool()> World::limit_test_rate(std::function<bool()> condition) const {
  return [this, test_condition = std::move(condition), next_test_time = MonotonicTime()]() mutable {
    if (get_time() < next_test_time) return false;
    next_test_time = get_time() + 1ms;
    return test_condition();
  };
}

void World::print_line(std::string_view line) const {
  fmt::print("{:10.3f} ms  {}\n", static_cast<double>(get_elapsed_time().count()) / 1e6, line);
}

}  // namespace cidrel::simulation
