#pragma once

#include "replica/replica_node.h"
#include "support/simulated_peer_rpc.h"
#include "unit/state/ledger_executor.h"
#include "unit/state/random_commands.h"

namespace cidrel::testing_support {

// One replica's storage on a simulated disk, fed from `log` without the protocol.
struct StorageHarness {
  static constexpr std::string_view kRequestIdKey = "0123456789abcdef";

  explicit StorageHarness(uint64_t seed = 1) : scheduler(seed) {}

  Status open_storage(ByteView request_id_key = kRequestIdKey) {
    close_storage();
    file_system.restart();
    fatal_status = {};
    CIDREL_ASSIGN_OR_RETURN(
        storage, StorageEngine::open({.file_system = file_system,
                                      .runner_factory = runner_factory,
                                      .peers = peers,
                                      .state_machine = *state_machine,
                                      .directory = directory,
                                      .cluster_id = own_cluster_id,
                                      .request_id_key = Bytes(request_id_key),
                                      .replica_count = replica_count,
                                      .boot_nonce = scheduler.get_random().draw_bits(),
                                      .probe_memory = [this] { return memory; },
                                      .get_log_identity = [this] { return log_identity; },
                                      .peer_list = peer_list,
                                      .get_execution_version = get_execution_version},
                                     options.storage, options.dedup, options.history));
    storage->register_methods(servers.get_server(0));
    executed_index = storage->get_checkpoint().point.index;
    return {};
  }
  void close_storage() {
    servers.get_server(0).stop();
    storage.reset();
  }

  void poll_storage() {
    if (!storage || !fatal_status) return;
    if (const auto time = storage->poll(scheduler.get_time()); !time) {
      fatal_status = time.get_error();
    }
  }
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      poll_storage();
      scheduler.run_for(1ms);
    }
  }

  // Executes and commits the next entry. Returns nothing if it is still blocked after `timeout`.
  std::optional<Lines> commit_payload(const SharedBytes& payload, Duration timeout = 1s) {
    Bytes results;
    const MonotonicTime deadline = scheduler.get_time() + timeout;
    while (!storage->execute({executed_index + 1, order_key, log_hash}, payload, &results)) {
      if (!fatal_status || scheduler.get_time() > deadline) return std::nullopt;
      run_for(1ms);
    }
    storage->commit(++executed_index, commit_view);
    poll_storage();
    scheduler.run_for(50us);
    return format_results(commands, results);
  }
  std::string commit_line(const std::string& line) {
    const BatchHeader header{.known_position = storage->get_commit_position()};
    return commit_payload(build_payload(commands, {line}, header)).value().at(0);
  }

  // Extends `log` with random batches, and records what the reference executor replies.
  void extend_log(size_t batch_count) {
    for (; batch_count > 0; --batch_count) {
      const SharedBytes payload =
          reference.build_batch(draw_commands(scheduler.get_random(), 4000, 100));
      log.emplace_back(payload, reference.execute_payload(payload));
    }
    reference.executor.commit(reference.get_executed_index(), reference);
  }
  // Commits the rest of `log`, and aborts on a reply that differs from the reference. Returns false
  // if execution stays blocked.
  bool replay_log() {
    while (executed_index.value < log.size()) {
      const auto& [payload, expected] = log[executed_index.value];
      const std::optional<Lines> replies = commit_payload(payload);
      if (!replies) return false;
      CIDREL_ASSERT(*replies == expected, "wrong replies at index {}", executed_index);
    }
    return true;
  }
  bool matches_reference() const {
    return storage->get_committed_summary() == reference.executor.get_committed();
  }
  void write_checkpoint() {
    run_for(50ms);
    storage->request_checkpoint();
    run_for(50ms);
  }
  std::vector<std::string> list_checkpoint_files(std::string_view prefix = "") const {
    std::vector<std::string> paths = file_system.list_files();
    std::erase_if(paths, [&](const std::string& path) {
      return !path.starts_with(fmt::format("{}/checkpoint/{}", directory, prefix));
    });
    return paths;
  }

  simulation::Scheduler scheduler;
  simulation::SimulatedFileSystem file_system{scheduler};
  simulation::SimulatedTaskRunnerFactory runner_factory{scheduler, [this] { poll_storage(); }};
  simulation::SimulatedRpcServers servers;
  simulation::SimulatedRpcClient peers{scheduler, servers};
  Ledger ledger;
  const StateMachine* state_machine = &ledger;
  std::function<uint32_t()> get_execution_version;
  CommandTable commands{ledger};
  ReplicaNodeOptions options = ReplicaNodeOptions::make_tiny();
  std::string own_cluster_id = "test";
  std::string directory = "/data";
  uint32_t replica_count = 3;
  std::optional<PeerList> peer_list;
  MemorySpace memory;
  LogIdentity log_identity;
  OrderKey order_key;  // Of every entry, as is `log_hash`.
  Hash128 log_hash;
  View commit_view;

  LedgerExecutor reference;
  std::vector<std::pair<SharedBytes, Lines>> log;

  std::unique_ptr<StorageEngine> storage;
  LogIndex executed_index;
  Status fatal_status;
};

}  // namespace cidrel::testing_support
