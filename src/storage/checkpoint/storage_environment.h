#pragma once

#include <functional>
#include <memory>
#include <string>

#include "history/history.h"
#include "os/resource_usage.h"
#include "state/state_machine.h"

namespace cidrel {

struct StorageEnvironment {
  FileSystem& file_system;
  std::reference_wrapper<TaskRunnerFactory> runner_factory;
  std::reference_wrapper<PeerRpcClient> peers;
  const StateMachine& state_machine;
  std::string directory;  // The data directory.
  std::string cluster_id;
  Bytes request_id_key;
  ReplicaIndex replica_index = 0;
  uint32_t replica_count = 1;
  uint64_t boot_nonce = 0;  // Random for each start.
  // In production, measure_process_memory_space. Empty: unlimited.
  std::function<MemorySpace()> probe_memory;
  std::shared_ptr<ObjectStore> archive_store;  // See HistoryEnvironment.
  StoredLog* stored_log = nullptr;             // Null without a write-ahead log.
  bool keeps_manifest_copy = true;
  LogIdentitySource get_log_identity = [] { return LogIdentity{}; };
  // False while the stored entries may be ones that an accepted loss has abandoned. The peers'
  // checkpoints then cannot replace a damaged one.
  std::function<bool()> is_log_verified = [] { return true; };
  // Replaces `replica_index` and `replica_count` in a member whose peers can change.
  std::optional<PeerList> peer_list;
  // That of the cluster, for the manifests. Empty: the highest of `state_machine`.
  std::function<uint32_t()> get_execution_version;

  PeerList get_peer_list() const {
    return peer_list.value_or(PeerList(replica_index, replica_count));
  }
};

}  // namespace cidrel
