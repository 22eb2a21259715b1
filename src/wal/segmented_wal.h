#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/metrics.h"
#include "base/task_runner.h"
#include "disk/file_system.h"
#include "protocol/log/write_ahead_log.h"
#include "wal/segmented_log.h"
#include "wal/wal_options.h"

namespace cidrel {

struct WalEnvironment {
  FileSystem& file_system;
  TaskRunnerFactory& runner_factory;
  std::string directory;  // Created if missing. It holds nothing but the log.
  Durability durability = Durability::kDisk;
  // Stable across restarts and unique on the machine, such as the cluster's ID and the replica's
  // name. It names the shared memory of Durability::kMemory.
  std::string instance_name;
  uint64_t boot_nonce = 0;  // Random for each start.
  // Called on any thread when a flush completes. The owner must then run an iteration.
  std::function<void()> wake_owner = [] {};
  // Spare segments leave this much of the disk free, for the checkpoint that will release the log.
  uint64_t min_free_bytes = 0;
  // The reader of `directory`, which the log keeps up to date. Null if nobody reads.
  std::shared_ptr<SegmentedLog> stored_log = nullptr;
  // Set only if `directory` is known to be no copy: its canonical path at the previous start.
  std::optional<std::string> previous_directory = std::nullopt;
  // Bounds extend_size_limit(), because a start loads the unreleased records into memory.
  uint64_t max_replay_bytes = UINT64_MAX;
};

// The write-ahead log on disk; see docs/write-ahead-log.md. One iteration of the owner is
//
//   wal.collect_completions(now);  replica.poll(now);  wake_time = wal.start_writes(now);
//
// Destruction without close() has the effect of a process crash.
class SegmentedWal : public WriteAheadLog {
 public:
  // Replays the log into `handler`, or creates an empty log. Blocks. Damage is reported to
  // `handler`; an Error means that the directory is unusable or has an unknown format version.
  static Result<std::unique_ptr<SegmentedWal>> open(WalEnvironment environment,
                                                    const WalOptions& options,
                                                    WalReplayHandler& handler);

  // Advances the durable and the flushed sequence. An Error is fatal: it is returned from then on,
  // and the sequences never advance again.
  virtual Status collect_completions(MonotonicTime now) = 0;
  // Starts the flushes that are due, and returns the time of the next one, or kNever.
  virtual MonotonicTime start_writes(MonotonicTime now) = 0;

  // Flushes every record and marks a clean shutdown. Blocks. Only destruction may follow.
  virtual Status close() = 0;

  // The disk space of the records that have not been released. Every flush is padded to 4 KiB, so
  // at low load this grows much faster than the payloads: it should trigger checkpoints.
  virtual uint64_t get_retained_bytes() const = 0;
  virtual void report_metrics(MetricSink& sink) const = 0;
};

struct WalInspection {
  WalSequence last_sequence;
  bool is_memory_tail_lost = false;  // The handler has then got a gap after the last record.
};

// Replays the records that SegmentedWal::open() would into `handler`, without changing any file or
// the memory tail. The last two arguments are as in WalEnvironment. The log must not be open.
Result<WalInspection> inspect_wal(FileSystem& file_system, const std::string& directory,
                                  WalReplayHandler& handler, const std::string& instance_name = {},
                                  const std::optional<std::string>& previous_directory = {});

}  // namespace cidrel
