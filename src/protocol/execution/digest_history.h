#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/log_point.h"

namespace cidrel {

// The state hashes at the recent final indexes that execution has reported. Under load, replicas
// report different indexes, except that each reports the multiples of kPeriod.
class DigestHistory {
 public:
  static constexpr uint64_t kPeriod = 256;

  // Ignores `digest` unless its index follows all earlier ones.
  void add_digest(const StateDigest& digest) {
    if (digest.index <= get_newest_digest().index) return;
    append_digest(digest, recent_digests_);
    if (digest.index.value % kPeriod == 0) append_digest(digest, periodic_digests_);
  }

  // Both return index 0 if there is none.
  StateDigest get_newest_digest() const { return get_last_digest(recent_digests_); }
  StateDigest get_newest_periodic_digest() const { return get_last_digest(periodic_digests_); }

  std::optional<Hash128> find_hash(LogIndex index) const {
    const auto& digests = index.value % kPeriod == 0 ? periodic_digests_ : recent_digests_;
    const auto digest = std::ranges::lower_bound(digests, index, {}, &StateDigest::index);
    if (digest == digests.end() || digest->index != index) return std::nullopt;
    return digest->hash;
  }

 private:
  static void append_digest(const StateDigest& digest, std::deque<StateDigest>& digests) {
    constexpr size_t kMaxDigestCount = 4096;
    digests.push_back(digest);
    if (digests.size() > kMaxDigestCount) digests.pop_front();
  }
  static StateDigest get_last_digest(const std::deque<StateDigest>& digests) {
    return digests.empty() ? StateDigest{} : digests.back();
  }

  std::deque<StateDigest> recent_digests_;
  std::deque<StateDigest> periodic_digests_;
};

}  // namespace cidrel
