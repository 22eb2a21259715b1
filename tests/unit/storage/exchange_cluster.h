#pragma once

#include <gtest/gtest.h>

#include "base/coverage.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {

inline constexpr uint64_t kSlowBytesPerSecond = 200'000;

inline uint64_t get_hit_count(const std::string& probe) { return get_probe_hit_counts().at(probe); }

// Replica 0 and two peers, each with its own disk and virtual time. The first peer owns the log.
class ExchangeCluster {
 public:
  explicit ExchangeCluster(uint64_t seed = 1)
      : local(seed), peers{StorageHarness(seed + 1000), StorageHarness(seed + 2000)} {
    CIDREL_ASSERT(local.open_storage().is_ok());
    for (ReplicaIndex index : {1, 2}) {
      CIDREL_ASSERT(get_peer(index).open_storage().is_ok());
      connect_peer(index);
    }
  }

  StorageHarness& get_peer(ReplicaIndex index) { return peers[index - 1]; }
  void disconnect_peer(ReplicaIndex index) { local.servers.get_server(index).stop(); }
  void connect_peer(ReplicaIndex index) {
    auto& backend = get_peer(index).servers.get_server(0);
    for (const std::string_view method :
         {PinCheckpointRequest::kMethod, ReadCheckpointFileRequest::kMethod,
          ReadRunRecordsRequest::kMethod, ReadUnprovenRecordsRequest::kMethod,
          ReadStateHashesRequest::kMethod, ReleaseCheckpointRequest::kMethod, kHistoryReadMethod}) {
      local.servers.get_server(index).register_method(
          method, [=, this, &backend](ByteView request) -> Result<Bytes> {
            if (method == kHistoryReadMethod && !is_history_served) return make_error("timeout");
            if (lost_call_period != 0 && ++call_count % lost_call_period == 0) {
              return make_system_error(ETIMEDOUT, "call {} was lost", call_count);
            }
            Result<Bytes> response = backend.dispatch(method, request);
            if (response && method == ReadCheckpointFileRequest::kMethod)
              sent_bytes[index] += response->size();
            return response;
          });
    }
  }

  void extend_log(size_t batch_count) {
    peers[0].extend_log(batch_count);
    local.log = peers[1].log = peers[0].log;
    for (StorageHarness& peer : peers) CIDREL_ASSERT(peer.replay_log());
  }
  void checkpoint_peers() {
    for (StorageHarness& peer : peers) peer.write_checkpoint();
  }
  LogIndex get_last_index() const { return {local.log.size()}; }
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (StorageHarness* harness : {&local, &peers[0], &peers[1]}) harness->run_for(1ms);
    }
  }
  bool adopt_checkpoint() {
    const LogIndex save_index = local.storage->get_log_save_index();
    local.storage->confirm_log_execution(save_index, std::min(save_index, local.executed_index));
    const auto checkpoint = local.storage->take_transferred_checkpoint();
    if (checkpoint) local.executed_index = checkpoint->point.index;
    return checkpoint.has_value();
  }
  // Acts as the protocol does. Returns whether a checkpoint was adopted within `timeout`.
  bool transfer_state(Duration timeout = 20s, const std::vector<ReplicaIndex>& sources = {1, 2}) {
    for (Duration elapsed{}; elapsed < timeout && !local.file_system.is_crashed(); elapsed += 1ms) {
      local.storage->request_state_transfer(get_last_index(), sources);
      run_for(1ms);
      if (adopt_checkpoint()) return true;
    }
    return false;
  }
  void limit_transfer_rate() {
    local.options.storage.transfer.bytes_per_second = kSlowBytesPerSecond;
    CIDREL_ASSERT(local.open_storage().is_ok());
  }
  uint64_t get_checkpoint_bytes(ReplicaIndex index) {
    uint64_t byte_count = 0;
    for (const auto& file :
         get_peer(index).storage->get_checkpoint_store().pin_published()->list_files()) {
      byte_count += file.digest.size;
    }
    return byte_count;
  }
  std::vector<std::string> list_staged_files() const {
    std::vector<std::string> paths = local.file_system.list_files();
    std::erase_if(paths, [](const std::string& path) {
      return !path.starts_with("/data/staging/") || path.starts_with("/data/staging/history/");
    });
    return paths;
  }

  // The later batches retry earlier request IDs, so they check the deduplication runs too.
  void expect_correct_state() {
    extend_log(150);
    ASSERT_TRUE(local.replay_log());
    EXPECT_EQ(local.storage->get_committed_summary(), peers[0].reference.executor.get_committed());
    local.write_checkpoint();
    EXPECT_TRUE(local.fatal_status);
    EXPECT_TRUE(load_checkpoint(local.file_system, "/data/checkpoint", std::nullopt, UINT64_MAX));
  }

  StorageHarness local;
  std::array<StorageHarness, 2> peers;
  std::array<uint64_t, 3> sent_bytes{};
  bool is_history_served = true;
  uint64_t lost_call_period = 0;  // Every call whose number is a multiple of this times out.
  uint64_t call_count = 0;
};

}  // namespace cidrel::testing_support
