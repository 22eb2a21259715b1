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

// Pins the calling thread for its lifetime. It must be destroyed on the same thread.
class CoreReservation {
 public:
  // Returns null if no core is free. About a fifth of the cores are never reserved.
  static std::unique_ptr<CoreReservation> try_acquire();
  // Pins the thread to a core on which other polling threads take turns with it. `pool_index`
  // counts from the end of the cores that try_acquire() reaches last.
  static std::unique_ptr<CoreReservation> join_pool(size_t pool_index);
  // Reserves the last core, which the others never take. See interrupt_core_poller.h.
  static std::unique_ptr<CoreReservation> try_acquire_interrupt_core();
  ~CoreReservation();

  // One thread of a pooled core holds its name. This takes it over if that thread has left.
  void renew();

 private:
  CoreReservation(int core, Descriptor socket);
  static std::unique_ptr<CoreReservation> try_acquire_core(int core);

  int core_;
  Descriptor socket_;
};

// Restricts this process's threads without a reservation to the cores that no process has reserved.
// It takes about 100 us, and should be called a few times a second.
void avoid_reserved_cores();

// Calls `function` with every usable core in the thread's affinity, for a new process to inherit.
void call_with_full_affinity(const std::function<void()>& function);

}  // namespace cidrel
