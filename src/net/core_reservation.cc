#include "net/core_reservation.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <span>

#include "clock/software_clock.h"
#include "net/local_names.h"
#include "net/starvation_detector.h"
#include "os/thread_usage.h"
#include "os/threads.h"

namespace cidrel {
namespace {

// The threads that choose their own affinity. No system call is made under the mutex: its holder
// could be moved to a saturated core, and a polling thread would wait for it.
std::mutex placement_mutex;
std::map<pid_t, std::vector<int>> pinned_cores;
// Whether a thread has been pinned since the last avoid_reserved_cores().
std::atomic<bool> has_pinned_thread = false;
std::vector<int> last_shared_cores;
StarvationDetector starvation_detector;

// Unreserved cores are scarce if they are at most one in this many. Pooled cores are unreserved.
constexpr size_t kScarcityRatio = 8;

constexpr std::string_view kReservedName = "core";
// Several members hold one each, so that a core stays pooled while they come and go.
constexpr std::array<std::string_view, 3> kPooledNames{"pool-a", "pool-b", "pool-c"};

Descriptor bind_core_name(std::string_view kind, int core) {
  return bind_local_name(fmt::format("{}/{}", kind, core));
}

Descriptor bind_pooled_name(int core) {
  for (const std::string_view name : kPooledNames) {
    if (Descriptor socket = bind_core_name(name, core); socket.is_open()) return socket;
  }
  return {};
}

void set_affinity(pid_t thread, std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread, sizeof(set), &set);
}

// With no `cores`, the calling thread is subject to avoid_reserved_cores() again.
void pin_thread(const std::vector<int>& cores) {
  const pid_t thread = gettid();
  if (const std::lock_guard lock(placement_mutex); cores.empty()) {
    pinned_cores.erase(thread);
  } else {
    pinned_cores[thread] = cores;
  }
  set_affinity(thread, cores.empty() ? list_usable_cores() : cores);
  has_pinned_thread = true;
}

std::vector<int> get_pinned_cores(pid_t thread) {
  const std::lock_guard lock(placement_mutex);
  const auto entry = pinned_cores.find(thread);
  return entry == pinned_cores.end() ? std::vector<int>() : entry->second;
}

std::vector<pid_t> list_threads() {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end;
       !error && entry != end; entry.increment(error)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
}

// Each cluster on a host reserves cores as if it were alone, so together they can take nearly all.
bool detect_starvation(size_t unreserved_core_count) {
  if (unreserved_core_count * kScarcityRatio > list_usable_cores().size()) {
    starvation_detector = {};
    return false;
  }
  RunQueueTimes times;
  for (const pid_t thread : list_threads()) {
    if (get_pinned_cores(thread).empty()) times[thread] = read_run_queue_time(thread);
  }
  const MonotonicTime now = read_monotonic_time();
  starvation_detector.record_sample(now, std::move(times));
  return starvation_detector.is_starved(now);
}

}  // namespace

UnreservedCores list_unreserved_cores() {
  const std::vector<int>& usable_cores = list_usable_cores();
  std::vector<int> cores =
      remove_named_cores(kReservedName, {usable_cores.rbegin(), usable_cores.rend()});
  const size_t count = cores.size();
  std::erase(cores, usable_cores.front());
  std::erase(cores, usable_cores.back());
  return {count, std::move(cores)};
}

std::unique_ptr<CoreReservation> CoreReservation::try_acquire() {
  for (const int core : list_unreserved_cores().free_cores) {
    if (auto reservation = try_acquire_core(core)) return reservation;
  }
  return nullptr;
}

std::unique_ptr<CoreReservation> CoreReservation::try_acquire_interrupt_core() {
  return try_acquire_core(list_usable_cores().back());
}

std::unique_ptr<CoreReservation> CoreReservation::try_acquire_core(int core) {
  Descriptor socket = bind_core_name(kReservedName, core);
  if (!socket.is_open()) return nullptr;
  return std::unique_ptr<CoreReservation>(new CoreReservation(core, std::move(socket)));
}

std::unique_ptr<CoreReservation> CoreReservation::join_pool(int core) {
  return std::unique_ptr<CoreReservation>(new CoreReservation(core, bind_pooled_name(core)));
}

CoreReservation::CoreReservation(int core, Descriptor socket)
    : core_(core), socket_(std::move(socket)) {
  pin_thread({core});
}

bool CoreReservation::renew(int core) {
  if (!socket_.is_open()) socket_ = bind_pooled_name(core_);
  return core == core_ && sched_getcpu() == core_;
}

CoreReservation::~CoreReservation() { pin_thread({}); }

void call_with_full_affinity(const std::function<void()>& function) {
  pin_thread(list_usable_cores());
  function();
  pin_thread({});
}

void avoid_reserved_cores() {
  std::vector<int> shared_cores = remove_named_cores(kReservedName, list_usable_cores());
  if (detect_starvation(shared_cores.size())) {
    shared_cores = list_usable_cores();
  } else {
    for (const std::string_view name : kPooledNames)
      shared_cores = remove_named_cores(name, shared_cores);
  }
  // Processes with other affinities can have taken all of them.
  if (shared_cores.empty()) return;
  // A new thread inherits the affinity of its creator, which may be pinned.
  if (!has_pinned_thread.exchange(false) && shared_cores == last_shared_cores) return;
  last_shared_cores = shared_cores;
  for (const pid_t thread : list_threads()) {
    if (!get_pinned_cores(thread).empty()) {
      has_pinned_thread = true;
      continue;
    }
    set_affinity(thread, shared_cores);
    // The thread may have pinned itself meanwhile.
    if (const std::vector<int> cores = get_pinned_cores(thread); !cores.empty())
      set_affinity(thread, cores);
  }
}

}  // namespace cidrel
