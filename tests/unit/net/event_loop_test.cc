#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "net/thread_task_runner.h"
#include "unit/net/test_support.h"

namespace cidrel {
namespace {

using testing::ElementsAre;

class EventLoopTest : public testing::TestWithParam<PollMode> {
 protected:
  std::unique_ptr<EventLoop> loop_ = *EventLoop::create(GetParam());
  ThreadTaskRunnerFactory factory_{*loop_};
};

INSTANTIATE_TEST_SUITE_P(PollModes, EventLoopTest,
                         testing::Values(PollMode::kAuto, PollMode::kOff));

TEST_P(EventLoopTest, NeverRunsTheHookBeforeItsWakeTime) {
  MonotonicTime wake_time{};
  int iteration_count = 0;
  loop_->run([&] {
    const MonotonicTime now = read_monotonic_time();
    EXPECT_GE(now, wake_time);
    loop_->mark_busy();
    if (++iteration_count == 30) loop_->stop();
    return wake_time = now + iteration_count * 50us;
  });
}

TEST_P(EventLoopTest, ServesTheUrgentDescriptorInEachIterationOfABacklog) {
  std::vector<Descriptor> ready_descriptors(400);
  int urgent_call_count = 0;
  for (Descriptor& descriptor : ready_descriptors) {
    descriptor = Descriptor(eventfd(1, EFD_NONBLOCK));
    const int increment = &descriptor == &ready_descriptors.back() ? 1 : 0;
    ASSERT_TRUE(loop_->add_descriptor(
        descriptor.get(), EPOLLIN, [&, increment](uint32_t) { urgent_call_count += increment; }));
  }
  loop_->set_urgent_descriptor(ready_descriptors.back().get());
  int iteration_count = 0;
  loop_->run([&] {
    EXPECT_GT(std::exchange(urgent_call_count, 0), 0);
    if (++iteration_count == 10) loop_->stop();
    return kNever;
  });
}

TEST_P(EventLoopTest, LosesNoWakeFromAnotherThread) {
  constexpr int kRoundCount = 500;
  std::atomic<int> request_count = 0;
  std::atomic<int> response_count = 0;
  const std::jthread requester([&] {
    for (int round = 1; round <= kRoundCount; ++round) {
      request_count = round;
      loop_->wake();
      response_count.wait(round - 1);
    }
    loop_->stop();
  });
  loop_->run([&] {
    response_count = request_count.load();
    response_count.notify_one();
    return kNever;
  });
  EXPECT_EQ(response_count, kRoundCount);
}

TEST_P(EventLoopTest, SkipsTheHandlerOfADescriptorRemovedInTheSameIteration) {
  const std::array descriptors{Descriptor(eventfd(1, 0)), Descriptor(eventfd(1, 0))};
  int call_count = 0;
  for (const Descriptor& descriptor : descriptors) {
    ASSERT_TRUE(loop_->add_descriptor(descriptor.get(), EPOLLIN, [&](uint32_t) {
      for (const Descriptor& other : descriptors) loop_->remove_descriptor(other.get());
      ++call_count;
    }));
  }
  run_loop_until(*loop_, [&] { return call_count > 0; });
  EXPECT_EQ(call_count, 1);
}

TEST_P(EventLoopTest, SkipsAListenerDestroyedInTheSameIteration) {
  struct Listener final : DescriptorListener {
    void handle_events(uint32_t) override { (*handler)(); }

    Descriptor descriptor{eventfd(1, 0)};
    const std::function<void()>* handler = nullptr;
  };
  std::vector<Listener> listeners(2);
  int call_count = 0;
  const std::function<void()> handler = [&] {
    for (const Listener& listener : listeners) loop_->remove_descriptor(listener.descriptor.get());
    listeners = std::vector<Listener>();
    ++call_count;
  };
  for (Listener& listener : listeners) {
    listener.handler = &handler;
    ASSERT_TRUE(loop_->add_descriptor(listener.descriptor.get(), EPOLLIN, listener));
  }
  run_loop_until(*loop_, [&] { return call_count > 0; });
  EXPECT_EQ(call_count, 1);
}

TEST_P(EventLoopTest, RunsTasksInTheBackgroundAndCompletionsOnTheLoopInOrder) {
  const auto runner = factory_.create_runner("test", TaskPriority::kBackground);
  const auto loop_thread = std::this_thread::get_id();
  std::vector<int> completed;
  for (int index = 0; index < 3; ++index) {
    runner->submit([&] { EXPECT_NE(std::this_thread::get_id(), loop_thread); },
                   [&, index] {
                     EXPECT_EQ(std::this_thread::get_id(), loop_thread);
                     completed.push_back(index);
                   });
  }
  run_loop_until(*loop_, [&] { return completed.size() == 3; });
  EXPECT_THAT(completed, ElementsAre(0, 1, 2));
}

TEST_P(EventLoopTest, RunnerDestructionEndsAPauseAndDiscardsTasksAndCompletions) {
  auto runner = factory_.create_runner("test", TaskPriority::kLatencySensitive);
  std::promise<void> pause_start;
  const auto fail_test = [] { ADD_FAILURE() << "a discarded function ran"; };
  runner->submit([] {}, fail_test);
  runner->submit(
      [&, raw_runner = runner.get()] {
        pause_start.set_value();
        EXPECT_FALSE(raw_runner->pause_for(1h));
      },
      fail_test);
  runner->submit(fail_test, fail_test);
  pause_start.get_future().wait();
  runner.reset();
  run_loop_until(*loop_, [] { return true; });
}

TEST(PollPolicyTest, PollsOnlyShortlyAfterActivity) {
  PollPolicy policy(PollMode::kOn);
  const MonotonicTime start(1h);
  EXPECT_EQ(policy.compute_sleep_duration(start, start + 30us), 30us);
  policy.record_activity(start);
  EXPECT_EQ(policy.compute_sleep_duration(start + 500us, kNever), 0ns);
  EXPECT_EQ(policy.compute_sleep_duration(start + 5ms, kNever), Duration::max());
  EXPECT_LT(policy.compute_sleep_duration(start + 5ms, start + 6ms), 1ms);
}

TEST(PollPolicyTest, BacksOffForLongerWhileYieldsLoseTheCore) {
  PollPolicy policy(PollMode::kAuto);
  MonotonicTime now(1h);
  if (!policy.has_spare_cores(now)) GTEST_SKIP() << "too few cores to poll at all";
  for (int attempt = 0; attempt < 100'000; ++attempt, now += 1us) {
    policy.record_yield(now, now + 1us);
  }
  EXPECT_EQ(policy.get_backoff_count(), 0U);

  Duration last_backoff{};
  for (int round = 0; round < 3; ++round, now = policy.get_backoff_end_time()) {
    while (policy.has_spare_cores(now)) {
      policy.record_yield(now, now + 3ms);
      now += 3ms;
    }
    policy.record_activity(now);
    EXPECT_EQ(policy.compute_sleep_duration(now, now + 20us), 20us);
    EXPECT_GT(policy.get_backoff_end_time() - now, last_backoff);
    last_backoff = policy.get_backoff_end_time() - now;
  }
}

TEST(SoftwareClockTest, AddsOffsetAndDriftToTheLocalTimeOnly) {
  SoftwareClock clock;
  const MonotonicTime origin = read_monotonic_time();
  const ClockReading exact = clock.convert_to_reading(origin + 10s);
  clock.set_error(-200us, 1000, origin);
  const ClockReading skewed = clock.convert_to_reading(origin + 10s);
  EXPECT_EQ(skewed.monotonic, exact.monotonic);
  EXPECT_NEAR((skewed.local - exact.local).count(), Duration(10ms - 200us).count(), 1);
}

}  // namespace
}  // namespace cidrel
