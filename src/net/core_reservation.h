#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "os/descriptor.h"

// Gives each polling thread a core of its own (journal/core-reservation.md). A polling thread that
// shares its core waits whole time slices, of milliseconds, for the other thread.
//
// A reservation is a name in the abstract socket namespace, so all Cidrel processes of a host see
// it, and it ends with its process. Only latency depends on it.

namespace cidrel {

// The first and the last core. Background threads need some, and these get most interrupts.
inline constexpr size_t kUnpolledCoreCount = 2;
// With more, one round of turns is longer than a wake-up.
inline constexpr size_t kMaxMembersPerPooledCore = 8;

// One of the polling threads of a host that are too many for a core each. They take turns on
// the cores that nobody has reserved.
struct CorePool {
  size_t member_index = 0;
  size_t member_count = 0;
  size_t background_core_count = 0;  // Unreserved cores that the pool leaves to other threads.
};

// Pins the calling thread for its lifetime. It must be used and destroyed on the same thread.
class CoreReservation {
 public:
  // Returns null if no core is free.
  static std::unique_ptr<CoreReservation> try_acquire();
  // Returns null if the pool has too few cores.
  static std::unique_ptr<CoreReservation> join_pool(const CorePool& pool);
  // Reserves the last core, which the others never take. See interrupt_core_poller.h.
  static std::unique_ptr<CoreReservation> try_acquire_interrupt_core();
  ~CoreReservation();

  // For a member of `pool`, whose cores change as other threads reserve and release theirs. Returns
  // false if this core is no longer the member's.
  bool renew(const CorePool& pool);

 private:
  CoreReservation(int core, Descriptor socket);
  static std::unique_ptr<CoreReservation> try_acquire_core(int core);

  int core_;
  Descriptor socket_;
};

// Restricts this process's threads without a reservation to the cores on which no process polls.
// If a thread starves there, the pool gives up a core, or, with few cores left, the restriction
// ends. It takes about 100 us, and should be called a few times a second.
void avoid_reserved_cores();

// Calls `function` with every usable core in the thread's affinity, for a new process to inherit.
void call_with_full_affinity(const std::function<void()>& function);

}  // namespace cidrel
