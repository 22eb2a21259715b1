#include "net/core_reservation.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <span>

#include "os/threads.h"

namespace cidrel {
namespace {

// Guards the set and every change of affinity.
std::mutex placement_mutex;
std::set<pid_t> pinned_threads;
size_t last_shared_core_count = 0;

constexpr std::string_view kReservedName = "core";
constexpr std::string_view kPooledName = "pool";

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
  const size_t skipped_count =
      std::max(pool.background_core_count, kUnpolledCoreCount) - kUnpolledCoreCount;
  const size_t core_count = std::max(cores.size(), skipped_count) - skipped_count;
  if (pool.member_count > core_count * kMaxMembersPerPooledCore) return std::nullopt;
  return cores[pool.member_index % core_count];
}

void set_affinity(pid_t thread, std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread, sizeof(set), &set);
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
  return std::unique_ptr<CoreReservation>(
      new CoreReservation(*core, bind_core_name(kPooledName, *core)));
}

CoreReservation::CoreReservation(int core, Descriptor socket)
    : core_(core), socket_(std::move(socket)) {
  const std::lock_guard lock(placement_mutex);
  pinned_threads.insert(gettid());
  set_affinity(0, {&core, 1});
}

bool CoreReservation::renew(const CorePool& pool) {
  // One member holds a core's name, and it may have left.
  if (!socket_.is_open()) socket_ = bind_core_name(kPooledName, core_);
  return choose_pooled_core(pool) == core_;
}

CoreReservation::~CoreReservation() {
  const std::lock_guard lock(placement_mutex);
  pinned_threads.erase(gettid());
  set_affinity(0, list_usable_cores());
}

void call_with_full_affinity(const std::function<void()>& function) {
  const std::lock_guard lock(placement_mutex);
  cpu_set_t previous_set{};
  sched_getaffinity(0, sizeof(previous_set), &previous_set);
  set_affinity(0, list_usable_cores());
  function();
  sched_setaffinity(0, sizeof(previous_set), &previous_set);
}

void avoid_reserved_cores() {
  const std::vector<int> shared_cores =
      remove_named_cores(kPooledName, remove_named_cores(kReservedName, list_usable_cores()));
  // Processes with other affinities can have taken all of them.
  if (shared_cores.empty()) return;
  const size_t usable_count = list_usable_cores().size();
  if (std::exchange(last_shared_core_count, shared_cores.size()) == usable_count &&
      shared_cores.size() == usable_count) {
    return;
  }
  // A new thread inherits the affinity of its creator, so every thread is set each time.
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end;
       !error && entry != end; entry.increment(error)) {
    const pid_t thread = std::stoi(entry->path().filename());
    const std::lock_guard lock(placement_mutex);
    if (!pinned_threads.contains(thread)) set_affinity(thread, shared_cores);
  }
}

}  // namespace cidrel
