#pragma once

#include <unistd.h>

#include <cstdint>
#include <utility>

namespace cidrel {

// Owns a file descriptor. A negative value stands for none.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (is_open()) ::close(value_);
  }

  bool is_open() const { return value_ >= 0; }
  int get() const { return value_; }
  int release() { return std::exchange(value_, -1); }

 private:
  int value_ = -1;
};

// Raises the soft RLIMIT_NOFILE to the hard one, and returns the resulting limit.
uint64_t raise_open_file_limit();

// Grows the process's descriptor table toward `open_file_limit`. Call it before any thread starts.
// Afterwards each doubling blocks every thread that opens a descriptor for an RCU grace period,
// which is tens of milliseconds on a busy host.
void expand_descriptor_table(uint64_t open_file_limit);

}  // namespace cidrel
