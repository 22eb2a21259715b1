#include "net/core_reservation.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include <future>
#include <list>
#include <thread>

#include "net/poll_policy.h"
#include "os/threads.h"

namespace cidrel {
namespace {

constexpr CorePool kPool{.member_count = 2};
constexpr MonotonicTime kStartTime(1h);

std::vector<int> list_thread_cores() {
  cpu_set_t set{};
  EXPECT_EQ(sched_getaffinity(0, sizeof(set), &set), 0);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

// A thread that tries to reserve a core, and holds the reservation until this object is destroyed.
class ReservingThread {
 public:
  ReservingThread() {
    thread_ = std::thread([this, released = release_.get_future()] {
      const auto reservation = CoreReservation::try_acquire();
      acquisition_.set_value(reservation ? list_thread_cores() : std::vector<int>{});
      released.wait();
    });
  }
  ~ReservingThread() {
    release_.set_value();
    thread_.join();
  }

  // The thread's affinity, or nothing if no core was free.
  const std::vector<int>& get_reserved_cores() const { return cores_.get(); }

 private:
  std::promise<void> release_;
  std::promise<std::vector<int>> acquisition_;
  std::shared_future<std::vector<int>> cores_ = acquisition_.get_future();
  std::thread thread_;
};

int get_first_reserved_core() { return list_usable_cores().rbegin()[1]; }

// Runs in a network namespace of its own, which has no reservation of another process.
class CoreReservationTest : public testing::Test {
 protected:
  void SetUp() override {
    if (list_usable_cores().size() < 3) GTEST_SKIP() << "needs 3 cores";
    Descriptor original(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    original_namespace_ = std::move(original);
  }
  void TearDown() override {
    if (!original_namespace_.is_open()) return;
    avoid_reserved_cores();
    EXPECT_EQ(list_thread_cores(), list_usable_cores());
    EXPECT_EQ(setns(original_namespace_.get(), CLONE_NEWNET), 0);
  }

 private:
  Descriptor original_namespace_;
};

TEST_F(CoreReservationTest, PinsTheThreadUntilDestructionFreesTheCore) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    auto reservation = CoreReservation::try_acquire();
    ASSERT_NE(reservation, nullptr);
    EXPECT_THAT(list_thread_cores(), testing::ElementsAre(get_first_reserved_core()));
    reservation.reset();
    EXPECT_EQ(list_thread_cores(), list_usable_cores());
  }
}

TEST_F(CoreReservationTest, GivesConcurrentThreadsDistinctCoresAndLeavesSomeShared) {
  const std::list<ReservingThread> threads(list_usable_cores().size());
  std::vector<int> shared_cores = list_usable_cores();
  for (const ReservingThread& thread : threads) {
    EXPECT_LE(thread.get_reserved_cores().size(), 1);
    for (const int core : thread.get_reserved_cores()) EXPECT_EQ(std::erase(shared_cores, core), 1);
  }
  EXPECT_THAT(shared_cores, testing::Contains(list_usable_cores().front()));
  EXPECT_THAT(shared_cores, testing::Contains(list_usable_cores().back()));
  EXPECT_LT(shared_cores.size(), list_usable_cores().size());
  EXPECT_EQ(CoreReservation::try_acquire(), nullptr);

  avoid_reserved_cores();
  EXPECT_EQ(list_thread_cores(), shared_cores);
}

TEST_F(CoreReservationTest, StarvedThreadsMayUseReservedCores) {
  if (list_usable_cores().size() < 16) GTEST_SKIP() << "needs 16 cores";
  const std::list<ReservingThread> reserving_threads(list_usable_cores().size());
  for (const ReservingThread& thread : reserving_threads) thread.get_reserved_cores();
  avoid_reserved_cores();
  ASSERT_THAT(list_thread_cores(), testing::SizeIs(kUnpolledCoreCount));

  std::list<std::jthread> busy_threads;
  while (busy_threads.size() < 3 * kUnpolledCoreCount) {
    busy_threads.emplace_back([](const std::stop_token& token) {
      while (!token.stop_requested()) continue;
    });
  }
  for (int attempt = 0; attempt < 200 && list_thread_cores() != list_usable_cores(); ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    avoid_reserved_cores();
  }
  EXPECT_EQ(list_thread_cores(), list_usable_cores());
}

TEST_F(CoreReservationTest, TheInterruptCoreHasOneOwnerAndOtherThreadsAvoidIt) {
  const int last_core = list_usable_cores().back();
  const auto reservation = CoreReservation::try_acquire_interrupt_core();
  ASSERT_NE(reservation, nullptr);
  EXPECT_THAT(list_thread_cores(), testing::ElementsAre(last_core));
  std::thread([&] {
    EXPECT_EQ(CoreReservation::try_acquire_interrupt_core(), nullptr);
    avoid_reserved_cores();
    EXPECT_THAT(list_thread_cores(), testing::Not(testing::Contains(last_core)));
  }).join();
}

TEST_F(CoreReservationTest, MovesAThreadOffTheCoreThatItInheritedButNotTheOwner) {
  const auto reservation = CoreReservation::try_acquire();
  ASSERT_NE(reservation, nullptr);
  std::vector<int> shared_cores = list_usable_cores();
  std::erase(shared_cores, get_first_reserved_core());
  std::thread([&] {
    avoid_reserved_cores();
    EXPECT_EQ(list_thread_cores(), shared_cores);
  }).join();
  EXPECT_THAT(list_thread_cores(), testing::ElementsAre(get_first_reserved_core()));
}

TEST_F(CoreReservationTest, KeepsAPooledCoreReservedAfterItsFirstThreadLeaves) {
  std::unique_ptr<CoreReservation> second;
  {
    const auto first = CoreReservation::join_pool(get_first_reserved_core());
    second = CoreReservation::join_pool(get_first_reserved_core());
    ASSERT_THAT(list_thread_cores(), testing::SizeIs(1));
  }
  std::thread([] {
    avoid_reserved_cores();
    EXPECT_THAT(list_thread_cores(), testing::SizeIs(list_usable_cores().size() - 1));
  }).join();
}

TEST_F(CoreReservationTest, APoolYieldsToReservationsAndNeedsEnoughCores) {
  const size_t core_count = list_usable_cores().size();
  EXPECT_FALSE(
      PoolMember({.member_count = 2, .background_core_count = core_count}).choose_core(kStartTime));
  EXPECT_FALSE(PoolMember({.member_count = 100 * core_count}).choose_core(kStartTime));
  PoolMember member(kPool);
  const auto reservation = CoreReservation::join_pool(member.choose_core(kStartTime).value());
  EXPECT_TRUE(reservation->renew(get_first_reserved_core()));
  const ReservingThread thread;
  EXPECT_EQ(thread.get_reserved_cores(), list_thread_cores());
  EXPECT_FALSE(reservation->renew(member.choose_core(kStartTime).value_or(-1)));
}

TEST_F(CoreReservationTest, BusyMembersOfOneCoreSeparateAfterTheyExchangeReports) {
  if (list_usable_cores().size() < 4) GTEST_SKIP() << "needs 4 cores";
  std::list<PoolMember> members;
  while (members.size() < 4) {
    members.emplace_back(CorePool{.member_index = members.size(),
                                  .member_count = 4,
                                  .background_core_count = list_usable_cores().size() - 2});
  }
  MonotonicTime now = kStartTime;
  // Members 0 and 2 are busy.
  const auto run_period = [&] {
    std::vector<int> cores;
    for (PoolMember& member : members) {
      cores.push_back(member.choose_core(now).value());
      member.record_work(PoolMember::kReportPeriod * (cores.size() % 2 == 1 ? 45 : 5) / 100);
    }
    for (PoolMember& member : members) member.collect_reports(now + PoolMember::kReportPeriod / 2);
    now += PoolMember::kReportPeriod;
    return cores;
  };
  const std::vector<int> first_cores = run_period();
  EXPECT_EQ(first_cores[0], first_cores[2]);
  EXPECT_EQ(run_period(), first_cores);
  const std::vector<int> balanced_cores = run_period();
  EXPECT_NE(balanced_cores[0], balanced_cores[2]);
  EXPECT_NE(balanced_cores[1], balanced_cores[3]);
  EXPECT_EQ(run_period(), balanced_cores);
}

TEST_F(CoreReservationTest, APoolMemberThatBacksOffSleepsOnItsCore) {
  PoolMember member(kPool);
  PollPolicy policy(PollMode::kAuto, &member);
  if (!policy.has_spare_cores(kStartTime)) GTEST_SKIP() << "needs a CPU quota of 3 cores";
  policy.record_activity(kStartTime);
  policy.record_yield(kStartTime, kStartTime + 100ms);
  ASSERT_FALSE(policy.has_spare_cores(kStartTime + 100ms));
  policy.prepare_to_sleep(kStartTime + 100ms);
  EXPECT_THAT(list_thread_cores(), testing::ElementsAre(get_first_reserved_core()));
}

}  // namespace
}  // namespace cidrel
