#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "os/descriptor.h"

// Gives each polling thread a core of its own (journal/core-reservation.md). A polling thread that
// shares its core waits whole time slices, of milliseconds, for the other thread.
//
// A reservation is a local name (local_names.h). Only latency depends on it.

namespace cidrel {

// The first and the last core. Background threads need some, and these get most interrupts.
inline constexpr size_t kUnpolledCoreCount = 2;

struct UnreservedCores {
  size_t count = 0;
  std::vector<int> free_cores;  // Those that can be reserved, in the order in which they are.
};
UnreservedCores list_unreserved_cores();

// Pins the calling thread for its lifetime. It must be used and destroyed on the same thread.
class CoreReservation {
 public:
  // Returns null if no core is free.
  static std::unique_ptr<CoreReservation> try_acquire();
  // Shares `core` with other members of the pool. See pool_member.h.
  static std::unique_ptr<CoreReservation> join_pool(int core);
  // Reserves the last core, which the others never take. See interrupt_core_poller.h.
  static std::unique_ptr<CoreReservation> try_acquire_interrupt_core();
  ~CoreReservation();

  // For a member of the pool. Returns false unless the thread runs on `core`.
  bool renew(int core);

 private:
  CoreReservation(int core, Descriptor socket);
  static std::unique_ptr<CoreReservation> try_acquire_core(int core);

  int core_;
  Descriptor socket_;
};

// Restricts this process's threads without a reservation to the cores on which no process polls.
// If those are so few that a thread starves, it lifts the restriction instead.
// It takes about 100 us, and should be called a few times a second.
void avoid_reserved_cores();

// Calls `function` with every usable core in the thread's affinity, for a new process to inherit.
void call_with_full_affinity(const std::function<void()>& function);

}  // namespace cidrel
