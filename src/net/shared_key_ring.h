#pragma once

#include <atomic>
#include <mutex>

#include "base/prefetch.h"
#include "net/key_ring.h"

namespace cidrel {

// A key ring that one thread replaces while several use it.
class SharedKeyRing {
 public:
  // One thread's copy.
  class Reader {
   public:
    explicit Reader(const SharedKeyRing& source)
        : source_(source), key_ring_(source.copy_key_ring()) {}

    // It takes a lock only after a replacement. The result is valid until the next call.
    const KeyRing& get_key_ring() {
      if (const uint64_t version = source_.version_; version != version_) [[unlikely]] {
        version_ = version;
        key_ring_ = source_.copy_key_ring();
      }
      return key_ring_;
    }

   private:
    const SharedKeyRing& source_;
    KeyRing key_ring_;
    uint64_t version_ = 0;
  };

  explicit SharedKeyRing(KeyRing key_ring) : key_ring_(std::move(key_ring)) {}

  KeyRing copy_key_ring() const {
    const std::lock_guard lock(mutex_);
    return key_ring_;
  }

  void set_key_ring(const KeyRing& key_ring) {
    const std::lock_guard lock(mutex_);
    key_ring_ = key_ring;
    ++version_;
  }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> version_ = 0;
  mutable std::mutex mutex_;
  KeyRing key_ring_;
};

}  // namespace cidrel
