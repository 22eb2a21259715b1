#include "net/core_reservation.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "clock/software_clock.h"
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
Descriptor starvation_socket;  // Holds one of the names of kStarvedName.

// Unreserved cores are scarce if they are at most one in this many. Pooled cores are unreserved.
constexpr size_t kScarcityRatio = 8;

constexpr std::string_view kReservedName = "core";
// Several members hold one each, so that a core stays pooled while they come and go.
constexpr std::array<std::string_view, 3> kPooledNames{"pool-a", "pool-b", "pool-c"};

// A process with a starved thread holds one index of this name, and the pool gives up a core for
// it.
constexpr std::string_view kStarvedName = "starved";
constexpr std::array kStarvedIndexes{0, 1, 2, 3, 4};
// A pool that is this full is short of cores itself, and gives up none.
constexpr size_t kMembersPerBusyCore = 3;

// `call` is bind() or connect().
bool call_with_core_name(const Descriptor& socket, std::string_view name, int core,
                         int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "cidrel/{}/{}", name, core);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

Descriptor open_local_socket() { return Descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)); }

// Returns the socket that holds the name, unless another one does.
Descriptor bind_core_name(std::string_view name, int core) {
  Descriptor socket = open_local_socket();
  if (!call_with_core_name(socket, name, core, bind)) return {};
  return socket;
}

Descriptor bind_pooled_name(int core) {
  for (const std::string_view name : kPooledNames) {
    if (Descriptor socket = bind_core_name(name, core); socket.is_open()) return socket;
  }
  return {};
}

std::vector<int> remove_named_cores(std::string_view name, std::vector<int> cores) {
  const Descriptor socket = open_local_socket();
  std::erase_if(cores, [&](int core) { return call_with_core_name(socket, name, core, connect); });
  return cores;
}

// Returns the cores that can still be reserved, in the order in which they are.
std::vector<int> list_free_cores() {
  const std::vector<int>& cores = list_usable_cores();
  if (cores.size() <= kUnpolledCoreCount) return {};
  return remove_named_cores(kReservedName, {cores.rbegin() + 1, cores.rend() - 1});
}

std::optional<int> choose_pooled_core(const CorePool& pool) {
  const std::vector<int> cores = list_free_cores();
  const size_t unreserved_count =
      cores.size() +
      remove_named_cores(kReservedName, {list_usable_cores().front(), list_usable_cores().back()})
          .size();
  size_t core_count = std::min(
      cores.size(), unreserved_count - std::min(unreserved_count, pool.background_core_count));
  if (pool.member_count > core_count * kMaxMembersPerPooledCore) return std::nullopt;
  if (const size_t min_core_count = pool.member_count / kMembersPerBusyCore + 1;
      core_count > min_core_count) {
    const size_t starved_count =
        kStarvedIndexes.size() -
        remove_named_cores(kStarvedName, {kStarvedIndexes.begin(), kStarvedIndexes.end()}).size();
    core_count -= std::min(starved_count, core_count - min_core_count);
  }
  return cores[pool.member_index % core_count];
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

void announce_starvation(bool is_starved) {
  if (!is_starved) starvation_socket = {};
  for (const int index : kStarvedIndexes) {
    if (is_starved && !starvation_socket.is_open())
      starvation_socket = bind_core_name(kStarvedName, index);
  }
}

bool detect_starvation() {
  RunQueueTimes times;
  for (const pid_t thread : list_threads()) {
    if (get_pinned_cores(thread).empty()) times[thread] = read_run_queue_time(thread);
  }
  const MonotonicTime now = read_monotonic_time();
  starvation_detector.record_sample(now, std::move(times));
  return starvation_detector.is_starved(now);
}

}  // namespace

std::unique_ptr<CoreReservation> CoreReservation::try_acquire() {
  for (const int core : list_free_cores()) {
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

std::unique_ptr<CoreReservation> CoreReservation::join_pool(const CorePool& pool) {
  const std::optional<int> core = choose_pooled_core(pool);
  if (!core) return nullptr;
  return std::unique_ptr<CoreReservation>(new CoreReservation(*core, bind_pooled_name(*core)));
}

CoreReservation::CoreReservation(int core, Descriptor socket)
    : core_(core), socket_(std::move(socket)) {
  pin_thread({core});
}

bool CoreReservation::renew(const CorePool& pool) {
  if (!socket_.is_open()) socket_ = bind_pooled_name(core_);
  return choose_pooled_core(pool) == core_ && sched_getcpu() == core_;
}

CoreReservation::~CoreReservation() { pin_thread({}); }

void call_with_full_affinity(const std::function<void()>& function) {
  pin_thread(list_usable_cores());
  function();
  pin_thread({});
}

void avoid_reserved_cores() {
  std::vector<int> shared_cores = remove_named_cores(kReservedName, list_usable_cores());
  const size_t unreserved_count = shared_cores.size();
  for (const std::string_view name : kPooledNames)
    shared_cores = remove_named_cores(name, shared_cores);
  // Each cluster on a host reserves cores as if it were alone, so together they can take nearly
  // all.
  const bool are_cores_scarce = unreserved_count * kScarcityRatio <= list_usable_cores().size();
  const bool is_restricted = are_cores_scarce || shared_cores.size() < unreserved_count;
  if (!is_restricted) starvation_detector = {};
  const bool is_starved = is_restricted && detect_starvation();
  announce_starvation(is_starved);
  if (is_starved && are_cores_scarce) shared_cores = list_usable_cores();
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
