#pragma once

#include <array>
#include <memory>

#include "base/member_slot.h"
#include "base/peer_order.h"
#include "base/peer_rpc.h"
#include "base/task_runner.h"
#include "protocol/log/log_page_source.h"
#include "protocol/log/stored_log.h"

namespace cidrel {

inline constexpr std::string_view kReadLogPageMethod = "log.read_page";

// Serves a replica's StoredLog to its peers, and reads theirs and its own for the protocol.
class LogPageService final : public LogPageSource {
 public:
  // The references outlive the service. `runner_factory` delivers to the ordering thread.
  LogPageService(PeerList peer_list, const StoredLog& log, PeerRpcClient& peers,
                 TaskRunnerFactory& runner_factory)
      : peer_list_(std::move(peer_list)),
        log_(log),
        peers_(peers),
        runner_factory_(runner_factory) {}

  void register_methods(RpcRegistry& registry);

  void read_page(ReplicaIndex replica, const LogPageRequest& request,
                 std::function<void(Result<LogPage>)> completion) override;
  size_t count_pending_reads(ReplicaIndex replica) const override;

 private:
  // Each replica has its own, and the last are for local reads, so that a call to one that does not
  // answer delays no other.
  struct Reader {
    size_t pending_count = 0;
    std::unique_ptr<TaskRunner> runner;  // Created on first use.
  };

  Result<LogPage> read_local_page(const LogPageRequest& request) const;
  Result<LogPage> fetch_page(ReplicaIndex replica, const LogPageRequest& request) const;

  const PeerList peer_list_;
  const StoredLog& log_;
  PeerRpcClient& peers_;
  TaskRunnerFactory& runner_factory_;
  std::array<std::array<Reader, kMaxPageReadsPerReplica>, kLearnerIndex + 1> readers_;
};

}  // namespace cidrel
