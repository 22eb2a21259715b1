#pragma once

#include <array>
#include <atomic>

#include "base/peer_order.h"
#include "base/peer_rpc.h"
#include "disk/io_scheduler.h"

namespace cidrel {

// For `backoff` after a timeout of one of PeerList::list_other_members(), calls to it fail at once.
// Such a member may be in a region that is lost for good. Calls to peers pass unchanged.
class MemberBackoffClient final : public PeerRpcClient {
 public:
  MemberBackoffClient(PeerRpcClient& client, const IoScheduler& scheduler, Duration backoff)
      : client_(client), scheduler_(scheduler), backoff_(backoff) {}

  Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override {
    if (replica < kFirstSlotIndex) return client_.call(replica, method, request);
    std::atomic<MonotonicTime>& retry_time = retry_times_.at(replica - kFirstSlotIndex);
    if (scheduler_.read_time() < retry_time.load())
      return Error{"a recent call to this member has timed out", ETIMEDOUT};
    Result<Bytes> reply = client_.call(replica, method, request);
    if (!reply && reply.get_error().error_number == ETIMEDOUT)
      retry_time = scheduler_.read_time() + backoff_;
    return reply;
  }

 private:
  PeerRpcClient& client_;
  const IoScheduler& scheduler_;
  const Duration backoff_;
  std::array<std::atomic<MonotonicTime>, kMaxMembers> retry_times_{};
};

}  // namespace cidrel
