#include "net/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>

#include "clock/software_clock.h"

namespace cidrel {
namespace {

// A shorter sleep costs as much as it saves.
constexpr Duration kMinDeferral = 60us;
constexpr Duration kMaxDeferral = 1ms;

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::create(PollMode poll_mode, PoolMember* pool_member) {
  Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  Descriptor wake_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!epoll.is_open() || !wake_event.is_open()) {
    return make_system_error(errno, "cannot create the event loop's descriptors");
  }
  epoll_event event{};
  const timespec no_wait{};
  if (epoll_pwait2(epoll.get(), &event, 1, &no_wait, nullptr) < 0 && errno != EINTR) {
    return make_system_error(errno, "epoll_pwait2, which needs Linux 5.11, is unavailable");
  }
  std::unique_ptr<EventLoop> loop(
      new EventLoop(PollPolicy(poll_mode, pool_member), std::move(epoll), std::move(wake_event)));
  // Each write is an edge, so the counter never has to be read.
  CIDREL_RETURN_IF_ERROR(
      loop->add_descriptor(loop->wake_event_.get(), EPOLLIN | EPOLLET, [](uint32_t) {}));
  return loop;
}

EventLoop::EventLoop(PollPolicy poll_policy, Descriptor epoll, Descriptor wake_event)
    : poll_policy_(std::move(poll_policy)),
      epoll_(std::move(epoll)),
      wake_event_(std::move(wake_event)) {}

Status EventLoop::add_descriptor(int descriptor, uint32_t events, DescriptorHandler handler) {
  auto listener = std::make_unique<HandlerListener>();
  listener->handler = std::move(handler);
  CIDREL_RETURN_IF_ERROR(add_descriptor(descriptor, events, *listener));
  registrations_[descriptor].owned_listener = std::move(listener);
  return {};
}

Status EventLoop::add_descriptor(int descriptor, uint32_t events, DescriptorListener& listener) {
  epoll_event event{.events = events, .data = {.ptr = &listener}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_system_error(errno, "cannot add descriptor {} to the event loop", descriptor);
  }
  registrations_.resize(std::max<size_t>(registrations_.size(), descriptor + 1));
  registrations_[descriptor] = {&listener, events};
  return {};
}

void EventLoop::remove_descriptor(int descriptor) {
  Registration registration = std::exchange(registrations_.at(descriptor), {});
  CIDREL_ASSERT(registration.listener != nullptr, "descriptor {} is not registered", descriptor);
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (epoll_event& event : pending_events_) {
    if (event.data.ptr == registration.listener) event.data.ptr = nullptr;
  }
  if (registration.owned_listener)
    removed_listeners_.push_back(std::move(registration.owned_listener));
}

void EventLoop::set_descriptor_enabled(int descriptor, bool is_enabled) {
  const Registration& registration = registrations_.at(descriptor);
  epoll_event event{.events = registration.events, .data = {.ptr = registration.listener}};
  CIDREL_ASSERT(
      epoll_ctl(epoll_.get(), is_enabled ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, descriptor, &event) == 0,
      "epoll_ctl failed with errno {} for descriptor {}", errno, descriptor);
}

void EventLoop::post(std::function<void()> task) {
  {
    const std::lock_guard lock(task_mutex_);
    posted_tasks_.push_back(std::move(task));
    has_posted_tasks_ = true;
  }
  wake();
}

void EventLoop::wake() {
  is_woken_ = true;
  // The loop sets is_sleeping_ before it reads is_woken_, so one side sees the other.
  if (is_sleeping_) eventfd_write(wake_event_.get(), 1);
}

void EventLoop::stop() {
  is_stopped_ = true;
  wake();
}

void EventLoop::run(const IterationHook& hook) {
  // The default slack of 50 us would be added to every wake time.
  prctl(PR_SET_TIMERSLACK, 1);
  MonotonicTime wake_time{};
  while (!is_stopped_) {
    handle_events(wake_time);
    wake_time = hook();
  }
  poll_policy_.prepare_to_sleep(kNever);
  is_stopped_ = false;
}

bool EventLoop::handle_events(MonotonicTime wake_time) {
  removed_listeners_.clear();
  const int event_count = wait_for_events(wake_time);
  pending_events_ = std::span(events_).first(event_count);
  for (const epoll_event& event : pending_events_) prefetch_line(event.data.ptr);
  for (const epoll_event& event : pending_events_) {
    if (auto* listener = static_cast<DescriptorListener*>(event.data.ptr))
      listener->handle_events(event.events);
  }
  pending_events_ = {};
  // In epoll's list it may be behind thousands of other ready descriptors.
  if (std::cmp_equal(event_count, events_.size()) && urgent_descriptor_ >= 0) {
    registrations_[urgent_descriptor_].listener->handle_events(EPOLLIN);
  }
  if (is_woken_.load(std::memory_order_relaxed)) run_posted_tasks();
  ++iteration_count_;
  return event_count > 0;
}

int EventLoop::wait_for_events(MonotonicTime wake_time) {
  const MonotonicTime start_time = read_monotonic_time();
  poll_policy_.record_work(start_time - std::min(wait_end_time_, start_time));
  if (std::exchange(is_marked_busy_, false)) poll_policy_.record_activity(start_time);
  MonotonicTime now = start_time;
  if (const MonotonicTime end_time = std::min(deferral_end_time_, wake_time);
      end_time > now + kMinDeferral &&
      !(poll_policy_.has_reserved_core() && poll_policy_.has_spare_cores(now))) {
    sleep_for_urgent_event(std::min(end_time - now, kMaxDeferral));
    now = read_monotonic_time();
  }
  while (true) {
    const Duration sleep_duration = poll_policy_.compute_sleep_duration(now, wake_time);
    if (sleep_duration > 0ns) poll_policy_.prepare_to_sleep(now);
    const int event_count = sleep_duration > 0ns
                                ? sleep_for_events(sleep_duration)
                                : epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
    CIDREL_ASSERT(event_count >= 0 || errno == EINTR, "epoll failed with errno {}", errno);
    if (sleep_duration > 0ns) now = read_monotonic_time();
    if (event_count > 0 || now >= wake_time || is_woken_.load(std::memory_order_relaxed)) {
      wait_time_ += now - start_time;
      wait_end_time_ = now;
      return std::max(event_count, 0);
    }
    if (sleep_duration == 0ns) now = poll_policy_.yield_core(now);
  }
}

int EventLoop::sleep_for_events(Duration timeout) {
  const timespec timeout_value = convert_to_timespec(timeout);
  int event_count = 0;
  is_sleeping_ = true;
  if (!is_woken_) {
    ++sleep_count_;
    event_count = epoll_pwait2(epoll_.get(), events_.data(), events_.size(),
                               timeout == Duration::max() ? nullptr : &timeout_value, nullptr);
  }
  is_sleeping_.store(false, std::memory_order_relaxed);
  return event_count;
}

void EventLoop::sleep_for_urgent_event(Duration timeout) {
  ++sleep_count_;
  pollfd descriptor{.fd = urgent_descriptor_, .events = POLLIN};
  const timespec timeout_value = convert_to_timespec(timeout);
  ppoll(&descriptor, 1, &timeout_value, nullptr);
}

void EventLoop::run_posted_tasks() {
  is_woken_.exchange(false);
  if (!has_posted_tasks_) return;
  {
    const std::lock_guard lock(task_mutex_);
    running_tasks_.swap(posted_tasks_);
    has_posted_tasks_ = false;
  }
  for (const auto& task : running_tasks_) task();
  running_tasks_.clear();
}

void EventLoop::report_metrics(MetricSink& sink) const {
  sink.add_counter({"loop_iterations_total", "Iterations of the event loop."}, iteration_count_);
  sink.add_gauge({"loop_has_reserved_core", "1 while the event loop polls on a core of its own."},
                 poll_policy_.has_reserved_core() ? 1 : 0);
  sink.add_counter({"loop_sleeps_total", "Times that the event loop slept."}, sleep_count_);
  sink.add_counter({"loop_wait_microseconds_total",
                    "Time that the event loop slept or polled. The rest of the time is work."},
                   wait_time_ / 1us);
  sink.add_counter({"loop_poll_backoffs_total",
                    "Times that the event loop stopped polling because its core was contended."},
                   poll_policy_.get_backoff_count());
}

}  // namespace cidrel
