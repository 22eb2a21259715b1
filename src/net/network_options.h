#pragma once

#include <cstddef>
#include <cstdint>

#include "base/option_visitor.h"

namespace cidrel {

// Whether a busy thread polls for its next event instead of sleeping. kAuto does so only while the
// machine has cores to spare. kShared is like kAuto, but never reserves a core.
enum class PollMode : uint8_t { kAuto, kOn, kOff, kShared };

// When a replica moves its socket calls and cryptography to I/O threads. See net/datagram_io.h.
enum class SendOffload : uint8_t { kAuto, kOn, kOff };

inline constexpr size_t kMinDatagramBytes = 512;

struct NetworkOptions {
  uint64_t datagram_bytes = 1350;
  PollMode poll_mode = PollMode::kAuto;
  SendOffload send_offload = SendOffload::kAuto;

  void visit_options(OptionVisitor& visitor);
};

}  // namespace cidrel
