#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <vector>

#include "base/call_cancellation.h"
#include "base/peer_rpc.h"

namespace cidrel {

// Cancels the unanswered calls to a source that the requests of a transfer have come to omit, as
// they do when its heartbeats stop. Another source's files may all differ, so the omission must
// have lasted for as long as the transfer had run before it. Only call() is thread-safe.
class OmittedSourceClient final : public PeerRpcClient {
 public:
  explicit OmittedSourceClient(PeerRpcClient& client) : client_(client) {}

  // Call it regularly during a transfer, with the sources of its latest request.
  void update_sources(MonotonicTime now, const std::vector<ReplicaIndex>& sources) {
    if (listing_times_.empty()) start_time_ = now;
    for (const ReplicaIndex source : sources) listing_times_[source] = now;
    uint64_t omitted_mask = 0;
    for (const auto& [source, time] : listing_times_) {
      if (now - time >= std::max(kMinOmissionDuration, time - start_time_))
        omitted_mask |= uint64_t{1} << source;
    }
    omitted_mask_ = omitted_mask;
  }
  // Call it when a transfer starts.
  void clear_sources() {
    listing_times_.clear();
    omitted_mask_ = 0;
  }

  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override {
    const CallCancellation cancellation([&] { return (omitted_mask_ >> replica & 1) != 0; });
    return client_.call(replica, method, request);
  }

 private:
  static constexpr Duration kMinOmissionDuration = 250ms;

  PeerRpcClient& client_;
  MonotonicTime start_time_;
  std::map<ReplicaIndex, MonotonicTime> listing_times_;  // When a request last had each source.
  std::atomic<uint64_t> omitted_mask_ = 0;
};

}  // namespace cidrel
