#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/metrics.h"
#include "base/prefetch.h"
#include "base/result.h"
#include "base/time.h"
#include "net/poll_policy.h"
#include "os/descriptor.h"

namespace cidrel {

// Receives the EPOLL* bits of a descriptor that are ready.
class DescriptorListener {
 public:
  virtual void handle_events(uint32_t events) = 0;

 protected:
  ~DescriptorListener() = default;
};

// Waits for descriptors, posted tasks and one wake time, on the thread that calls run(). Only
// post(), wake() and stop() may be called from other threads.
class EventLoop {
 public:
  // Receives the EPOLL* bits that are ready.
  using DescriptorHandler = std::function<void(uint32_t events)>;
  // Ends each iteration, and returns the latest time for the next one: kNever if there is none, or
  // a past time if more work is ready.
  using IterationHook = std::function<MonotonicTime()>;

  // See PollPolicy for the parameters.
  static Result<std::unique_ptr<EventLoop>> create(PollMode poll_mode,
                                                   PoolMember* pool_member = nullptr);

  // `events` are EPOLL* bits; level-triggered unless they include EPOLLET.
  Status add_descriptor(int descriptor, uint32_t events, DescriptorHandler handler);
  // The same for one of many descriptors: an event touches no memory but that of `listener`, which
  // may be destroyed once the descriptor is removed.
  Status add_descriptor(int descriptor, uint32_t events, DescriptorListener& listener);
  // Call it before closing `descriptor`. The handler is not called again, and is destroyed after
  // the current iteration, so a handler may remove any descriptor, its own too.
  void remove_descriptor(int descriptor);
  // Suspends or resumes the events of a descriptor. The handler may run once more after a
  // suspension. Any one thread may call it, while no other adds or removes descriptors.
  void set_descriptor_enabled(int descriptor, bool is_enabled);

  // Runs `task` on the loop's thread. Tasks run in the order posted. The callers bound the queue:
  // each has a bounded number of tasks outstanding.
  void post(std::function<void()> task);

  // Causes an iteration, which sees the caller's earlier writes. It takes no lock, and makes a
  // system call only if the loop sleeps.
  void wake();

  // Declares that the owner is serving clients, and not merely exchanging heartbeats. For a short
  // time afterwards the loop may poll instead of sleeping. It costs one store.
  void mark_busy() { is_marked_busy_ = true; }

  // Declares that nothing but the urgent descriptor needs attention before `time`, or for at most
  // 1 ms. A loop without a reserved core then sleeps through other events. Each one would cost it,
  // and the thread that causes it, a wake-up (journal/batch-spacing.md).
  void defer_events_until(MonotonicTime time) { deferral_end_time_ = time; }
  // `descriptor` is registered and non-blocking, or -1. When more descriptors are ready than one
  // iteration takes, its handler is called too, with EPOLLIN, whether or not it is ready.
  void set_urgent_descriptor(int descriptor) { urgent_descriptor_ = descriptor; }

  // Runs iterations until stop(). One iteration calls the handlers of the ready descriptors, then
  // the posted tasks, then `hook`. The first iteration does not wait.
  void run(const IterationHook& hook);
  void stop();
  // For an owner with a loop of its own: one iteration without a hook, which waits until
  // `wake_time` at most. Returns whether a descriptor was ready.
  bool handle_events(MonotonicTime wake_time);

  void report_metrics(MetricSink& sink) const;

 private:
  struct HandlerListener final : DescriptorListener {
    void handle_events(uint32_t events) override { handler(events); }

    DescriptorHandler handler;
  };
  struct Registration {
    DescriptorListener* listener = nullptr;  // Null if the descriptor is not registered.
    uint32_t events = 0;
    std::unique_ptr<HandlerListener> owned_listener;
  };

  EventLoop(PollPolicy poll_policy, Descriptor epoll, Descriptor wake_event);
  // Returns the number of entries of `events_` that are ready.
  int wait_for_events(MonotonicTime wake_time);
  int sleep_for_events(Duration timeout);
  void sleep_for_urgent_event(Duration timeout);
  void run_posted_tasks();

  PollPolicy poll_policy_;
  Descriptor epoll_;
  Descriptor wake_event_;
  std::span<epoll_event> pending_events_;    // Of `events_`. A removed one has no listener.
  std::vector<Registration> registrations_;  // Indexed by descriptor.
  std::vector<std::unique_ptr<HandlerListener>> removed_listeners_;
  bool is_marked_busy_ = false;
  int urgent_descriptor_ = -1;
  MonotonicTime deferral_end_time_;
  std::atomic<bool> is_stopped_ = false;

  uint64_t iteration_count_ = 0;
  uint64_t sleep_count_ = 0;
  Duration wait_time_{};
  MonotonicTime wait_end_time_ = kNever;
  std::array<epoll_event, 128> events_{};

  std::mutex task_mutex_;
  std::vector<std::function<void()>> posted_tasks_;
  std::vector<std::function<void()>> running_tasks_;
  std::atomic<bool> has_posted_tasks_ = false;
  alignas(kCacheLineBytes) std::atomic<bool> is_woken_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace cidrel
