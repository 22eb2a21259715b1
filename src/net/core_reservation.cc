#include "net/core_reservation.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <filesystem>
#include <mutex>
#include <ranges>
#include <set>
#include <span>

#include "os/threads.h"

namespace cidrel {
namespace {

// Guards the set and every change of affinity.
std::mutex placement_mutex;
std::set<pid_t> pinned_threads;
size_t last_shared_core_count = 0;

// The kernel directs most interrupts to the first cores, and those of a disk with one queue to the
// last. A polling thread there would compete with the completion of every flush.
auto list_reservable_cores() {
  const std::vector<int>& cores = list_usable_cores();
  return cores | std::views::reverse | std::views::drop(1) |
         std::views::take((cores.size() - 1) * 27 / 32);
}

// `call` is bind() or connect(). Returns the socket if it succeeds.
Descriptor open_core_socket(int core, int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "cidrel/core/{}", core);
  Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return {};
  return socket;
}

void set_affinity(pid_t thread, std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(thread, sizeof(set), &set);
}

}  // namespace

std::unique_ptr<CoreReservation> CoreReservation::try_acquire() {
  for (const int core : list_reservable_cores()) {
    if (auto reservation = try_acquire_core(core)) return reservation;
  }
  return nullptr;
}

std::unique_ptr<CoreReservation> CoreReservation::try_acquire_interrupt_core() {
  return try_acquire_core(list_usable_cores().back());
}

std::unique_ptr<CoreReservation> CoreReservation::try_acquire_core(int core) {
  Descriptor socket = open_core_socket(core, bind);
  if (!socket.is_open()) return nullptr;
  return std::unique_ptr<CoreReservation>(new CoreReservation(core, std::move(socket)));
}

std::unique_ptr<CoreReservation> CoreReservation::join_pool(size_t pool_index) {
  const auto cores = list_reservable_cores();
  if (pool_index >= cores.size()) return nullptr;
  const int core = cores[std::ssize(cores) - 1 - static_cast<ptrdiff_t>(pool_index)];
  return std::unique_ptr<CoreReservation>(new CoreReservation(core, open_core_socket(core, bind)));
}

CoreReservation::CoreReservation(int core, Descriptor socket)
    : core_(core), socket_(std::move(socket)) {
  const std::lock_guard lock(placement_mutex);
  pinned_threads.insert(gettid());
  set_affinity(0, {&core, 1});
}

void CoreReservation::renew() {
  if (!socket_.is_open()) socket_ = open_core_socket(core_, bind);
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
  std::vector<int> shared_cores = list_usable_cores();
  for (const int core : list_usable_cores()) {
    if (shared_cores.size() > 1 && open_core_socket(core, connect).is_open()) {
      std::erase(shared_cores, core);
    }
  }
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
