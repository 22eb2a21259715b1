#include "backup/offline_threads.h"

#include <map>

#include "net/thread_task_runner.h"

namespace cidrel {
namespace {

class OfflineThreads final : public OfflineRunnerFactory {
 public:
  explicit OfflineThreads(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)) {}

  std::unique_ptr<TaskRunner> create_runner(std::string_view name,
                                            TaskPriority /*priority*/) override {
    return std::make_unique<Runner>(*this, name);
  }
  void run_tasks() override { wait_for_tasks(last_task_number_); }
  void poll_tasks() override { wait_for_tasks(0); }

 private:
  class Runner final : public TaskRunner {
   public:
    Runner(OfflineThreads& owner, std::string_view name)
        : owner_(owner),
          thread_(owner.threads_.create_runner(name, TaskPriority::kLatencySensitive)) {}
    ~Runner() override {
      std::erase_if(owner_.pending_tasks_,
                    [this](const auto& task) { return task.second == this; });
    }

    void submit(std::function<void()> work, std::function<void()> completion) override {
      const uint64_t number = ++owner_.last_task_number_;
      owner_.pending_tasks_[number] = this;
      thread_->submit(std::move(work),
                      [&owner = owner_, number, completion = std::move(completion)] {
                        owner.pending_tasks_.erase(number);
                        if (completion) completion();
                      });
    }
    bool pause_for(Duration /*duration*/) override { return true; }

   private:
    OfflineThreads& owner_;
    std::unique_ptr<TaskRunner> thread_;
  };

  // Also delivers the completions of the other tasks that have finished.
  void wait_for_tasks(uint64_t last_number) {
    bool has_drained_queue = false;
    loop_->post([&] { has_drained_queue = true; });
    loop_->run([&] {
      if (has_drained_queue &&
          (pending_tasks_.empty() || pending_tasks_.begin()->first > last_number))
        loop_->stop();
      return kNever;
    });
  }

  std::unique_ptr<EventLoop> loop_;
  ThreadTaskRunnerFactory threads_{*loop_};
  std::map<uint64_t, const Runner*> pending_tasks_;  // By number.
  uint64_t last_task_number_ = 0;
};

}  // namespace

Result<std::unique_ptr<OfflineRunnerFactory>> create_offline_threads() {
  CIDREL_ASSIGN_OR_RETURN(auto loop, EventLoop::create(PollMode::kOff));
  return std::unique_ptr<OfflineRunnerFactory>(std::make_unique<OfflineThreads>(std::move(loop)));
}

}  // namespace cidrel
