#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/hash.h"
#include "history/history.h"
#include "history/history_tools.h"
#include "history/object_store/object_store.h"
#include "history/segment/segment_file.h"
#include "protocol/log/stored_log.h"
#include "support/simulated_file_system.h"
#include "support/simulated_peer_rpc.h"
#include "support/simulated_task_runner.h"

namespace cidrel {

// The command at `position` of the log numbered `log_id`: about 100 bytes, sometimes 3000.
inline Bytes make_command(uint64_t position, uint64_t log_id = 0) {
  Random random(compute_checksum(encode_values(position), log_id));
  Bytes command;
  const uint64_t word_count = random.draw_chance(0.01) ? 375 : random.draw_below(20);
  for (uint64_t index = 0; index < word_count; ++index)
    command += encode_values(random.draw_bits());
  return command;
}

// Log entry `i` has the commands at the positions 2`i` - 1 and 2`i`, each after one other byte.
inline CommandLocation locate_command(uint64_t position) {
  const size_t offset = position % 2 == 1 ? 1 : make_command(position - 1).size() + 2;
  return {{(position + 1) / 2}, static_cast<uint32_t>(offset)};
}

// Fails unless `source` yields exactly the entries of that log in `range`.
inline Status check_entries(const HistorySource& source, PositionRange range, uint64_t log_id = 0) {
  return visit_history(source, range, [&](Position position, const HistoryEntry& entry) {
    EXPECT_TRUE(entry.command == make_command(position.value, log_id) &&
                entry.reply == std::to_string(position.value) &&
                entry.wall_time_us == static_cast<int64_t>(position.value))
        << position.value;
    return Status{};
  });
}

// The histories of several replicas, with simulated disks, threads and RPC.
class HistoryHarness {
 public:
  struct Replica {
    explicit Replica(simulation::Scheduler& scheduler) : disk(scheduler), runners(scheduler) {}
    simulation::SimulatedFileSystem disk;
    simulation::SimulatedTaskRunnerFactory runners;
    std::unique_ptr<History> history;
    StoredLog* stored_log = nullptr;
    Position checkpoint_position;
    LogIdentity log;
    LogBranches branches;
    InheritedRanges inherited_ranges;
    std::optional<Hash128> request_hash;  // At `checkpoint_position`.
    std::optional<PeerList> peer_list;    // By default, all other replicas.
    Status status;
  };

  explicit HistoryHarness(uint32_t replica_count = 3, uint64_t seed = 1) : scheduler(seed) {
    for (uint32_t index = 0; index < replica_count; ++index) replicas.emplace_back(scheduler);
  }

  void enable_archive() {
    EXPECT_TRUE(archive_disk.create_directories("/archive/cluster"));
    archive_store = create_directory_store(archive_disk, "/archive", "any");
  }

  Result<uint64_t> declare_range(ForkKind kind, PositionRange range,
                                 const std::optional<std::string>& log_id = std::nullopt) {
    return declare_archived_range(archive_disk, {"/archive"}, "cluster", log_id, kind, range,
                                  "operator");
  }

  void stop_replica(ReplicaIndex index) {
    servers.get_server(index).stop();
    replicas[index].disk.crash_process();
    replicas[index].history.reset();
  }

  Status open_replica(ReplicaIndex index) {
    Replica& replica = replicas[index];
    stop_replica(index);
    replica.disk.restart();
    replica.status = {};
    CIDREL_ASSIGN_OR_RETURN(
        replica.history,
        History::open({replica.disk, replica.runners, client, "/history", "cluster", index,
                       static_cast<uint32_t>(replicas.size()),
                       replica.peer_list.value_or(PeerList(index, replicas.size())), archive_store,
                       "/history.staging", [&replica] { return replica.log; }, replica.stored_log,
                       /*untagged_segments=*/{}, hasher, /*write_untagged_segments=*/{},
                       find_write_hash, derive_request_hashes},
                      options, replica.checkpoint_position, replica.branches,
                      replica.inherited_ranges, replica.request_hash));
    replica.history->set_checkpoint_position(replica.checkpoint_position);
    replica.history->register_methods(servers.get_server(index));
    return {};
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100us) {
      for (Replica& replica : replicas) {
        if (!replica.history) continue;
        if (auto polled = replica.history->poll(scheduler.get_time()); !polled) {
          replica.status = polled.get_error();
        }
      }
      scheduler.run_for(100us);
    }
  }

  bool wait_until(const std::function<bool()>& condition) {
    for (int step = 0; step < 20000 && !condition(); ++step) run_for(100us);
    return condition();
  }

  void append_through(ReplicaIndex index, uint64_t last, uint64_t log_id = 0) {
    History& history = *replicas[index].history;
    for (uint64_t position = history.get_last_position().value + 1; position <= last; ++position) {
      history.append({position},
                     {static_cast<int64_t>(position), make_command(position, log_id),
                      std::to_string(position)},
                     locate_command(position));
    }
  }

  // Returns false if the replica fails first.
  bool commit_checkpoint(ReplicaIndex index, uint64_t last, uint64_t log_id = 0) {
    Replica& replica = replicas[index];
    append_through(index, last, log_id);
    replica.history->request_sync();
    const auto is_durable = [&] { return replica.history->get_durable_position().value == last; };
    wait_until([&] { return is_durable() || !replica.status; });
    if (!is_durable()) return false;
    replica.checkpoint_position = {last};
    replica.history->set_checkpoint_position({last});
    return true;
  }

  // Gives each replica different segment boundaries.
  void start_cluster(uint64_t last) {
    for (ReplicaIndex index = 0; index < replicas.size(); ++index) {
      ASSERT_TRUE(open_replica(index) && commit_checkpoint(index, 1 + index * 13));
    }
    for (ReplicaIndex index = 0; index < replicas.size(); ++index) append_through(index, last);
    for (ReplicaIndex index = 0; index < replicas.size(); ++index) {
      ASSERT_TRUE(commit_checkpoint(index, last));
    }
  }

  HistorySource get_source(ReplicaIndex index, bool is_archive_allowed = true) {
    return [this, index, is_archive_allowed](HistoryReadRequest request) {
      request.is_archive_allowed = is_archive_allowed;
      return read_history_from_replica(client, index, request);
    };
  }

  uint64_t get_first_local_position(ReplicaIndex index) {
    const auto range = get_history_range(get_source(index, false));
    return range ? range->first.value : 0;
  }

  static std::vector<std::string> list_segments(const simulation::SimulatedFileSystem& disk) {
    std::vector<std::string> paths = disk.list_files();
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".segment"); });
    return paths;
  }

  simulation::Scheduler scheduler;
  simulation::SimulatedRpcServers servers;
  simulation::SimulatedRpcClient client{scheduler, servers};
  simulation::SimulatedFileSystem archive_disk{scheduler};
  std::shared_ptr<ObjectStore> archive_store;
  EntryHasher hasher;
  WriteHashSource find_write_hash;
  RequestHashDeriver derive_request_hashes;
  HistoryOptions options{.segment_bytes = 8 << 10, .block_bytes = 1 << 10, .retry_interval = 2ms};
  std::deque<Replica> replicas;
};

}  // namespace cidrel
