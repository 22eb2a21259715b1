#include "support/simulated_task_runner.h"

#include <algorithm>
#include <deque>

#include "base/task_context.h"

namespace cidrel::simulation {

class SimulatedTaskRunnerFactory::Runner : public TaskRunner {
 public:
  Runner(SimulatedTaskRunnerFactory& factory, std::string_view name, TaskPriority priority)
      : factory_(factory),
        priority_(priority),
        resume_time_(factory.resume_times_[std::string(name)]),
        observer_(factory.observers_[std::string(name)]) {}
  ~Runner() override { factory_.pending_count_ -= tasks_.size(); }

  void submit(std::function<void()> work, std::function<void()> completion) override {
    tasks_.push_back({std::move(work), std::move(completion)});
    ++factory_.pending_count_;
    if (tasks_.size() == 1) schedule_step(draw_delay(), &Runner::run_work);
  }

  bool pause_for(Duration duration) override {
    factory_.scheduler_.add_blocking_time(duration);
    return true;
  }

 private:
  struct Task {
    std::function<void()> work;
    std::function<void()> completion;
  };

  Duration draw_delay() {
    return factory_.scheduler_.get_random().draw_exponential(factory_.mean_delay_);
  }

  void schedule_step(Duration delay, void (Runner::*step)()) {
    factory_.scheduler_.schedule_after(delay, [this, step, lifetime = std::weak_ptr(lifetime_)] {
      if (lifetime.expired() || factory_.resume_time_ == kNever) return;
      const MonotonicTime now = factory_.scheduler_.get_time();
      const MonotonicTime resume_time = std::max(factory_.resume_time_, resume_time_);
      if (now < resume_time) return schedule_step(resume_time - now, step);
      if (factory_.enter_owner_) factory_.enter_owner_();
      (this->*step)();
    });
  }

  void run_work() {
    const TaskContext context(*this, priority_);
    factory_.scheduler_.take_blocking_time();
    if (observer_) observer_(true);
    std::exchange(tasks_.front().work, nullptr)();
    if (observer_) observer_(false);
    schedule_step(factory_.scheduler_.take_blocking_time() + draw_delay(), &Runner::run_completion);
  }

  void run_completion() {
    const std::function<void()> completion = std::move(tasks_.front().completion);
    tasks_.pop_front();
    --factory_.pending_count_;
    if (!tasks_.empty()) schedule_step(draw_delay(), &Runner::run_work);
    // The completion may destroy this runner.
    SimulatedTaskRunnerFactory& factory = factory_;
    if (completion) completion();
    if (factory.poll_owner_) factory.poll_owner_();
  }

  SimulatedTaskRunnerFactory& factory_;
  const TaskPriority priority_;
  const MonotonicTime& resume_time_;
  const std::function<void(bool)>& observer_;
  std::deque<Task> tasks_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

std::unique_ptr<TaskRunner> SimulatedTaskRunnerFactory::create_runner(std::string_view name,
                                                                      TaskPriority priority) {
  return std::make_unique<Runner>(*this, name, priority);
}

}  // namespace cidrel::simulation
