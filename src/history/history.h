#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "base/peer_order.h"
#include "base/task_runner.h"
#include "disk/file_system.h"
#include "history/types/history_options.h"
#include "history/types/request_hashes.h"

namespace cidrel {

class ObjectStore;
class StoredLog;

struct HistoryEnvironment {
  FileSystem& file_system;
  TaskRunnerFactory& runner_factory;
  PeerRpcClient& peers;
  std::string directory;   // Created if missing. It holds nothing but the history.
  std::string cluster_id;  // Text that is valid in a file name. It prefixes the archive's keys.
  ReplicaIndex replica_index = 0;
  uint32_t replica_count = 1;
  PeerList peer_list{replica_index, replica_count};
  // Replaces the store that the options name. The simulator shares one between its replicas.
  std::shared_ptr<ObjectStore> archive_store;
  // For stage_through(), which creates it. On the same file system.
  std::string staging_directory = directory + ".staging";
  LogIdentitySource get_log_identity = [] { return LogIdentity{}; };
  // The log that `location` in append() refers to. Without one, every segment is a full one.
  StoredLog* stored_log = nullptr;
  SegmentChecksums untagged_segments;
  EntryHasher hasher;  // Without one, a copy of entries gets no request hashes.
  // Each may be empty.
  SegmentChecksumsWriter write_untagged_segments;
  WriteHashSource find_write_hash;
  RequestHashDeriver derive_request_hashes;
};

// The lasting log of committed writes; see docs/history.md. It compresses, scrubs, repairs,
// backfills, archives and trims by itself, in the background. Except for open() and read(), calls
// must not overlap each other or a task completion, and do not block.
class History {
 public:
  // Drops the entries after `checkpoint_position`, which the caller will append again. Whatever is
  // missing up to that position, or contradicts the checkpoint's `branches` or `request_hash`, is
  // fetched from peers.
  static Result<std::unique_ptr<History>> open(const HistoryEnvironment& environment,
                                               const HistoryOptions& options,
                                               Position checkpoint_position,
                                               const LogBranches& branches = {},
                                               const InheritedRanges& inherited_ranges = {},
                                               std::optional<Hash128> request_hash = {});
  virtual ~History() = default;

  // A branch precedes the append() or skip_to() that reaches its first position.
  virtual void append_branches(const LogBranches& branches) = 0;
  // Thread-safe.
  virtual LogBranches get_branches(PositionRange range) const = 0;
  // Precedes the append() or skip_to() that reaches the first position of `range`.
  virtual void add_inherited_range(const InheritedRange& range) = 0;
  virtual InheritedRanges get_inherited_ranges() const = 0;  // Thread-safe.
  // Copies the committed write at `position`, which follows get_last_position(). It is readable at
  // once. It succeeds even when has_capacity() is false.
  virtual void append(Position position, const HistoryEntry& entry,
                      const CommandLocation& location) = 0;
  // Follows append(), with the hash through its position. See request_hashes.h.
  virtual void set_request_hash(Hash128 hash) = 0;
  virtual Position get_last_position() const = 0;
  // Earlier positions are trimmed from the local disk.
  virtual Position get_oldest_position() const = 0;
  // The positions that this replica has found in the archive, if there is one. Some may expire.
  virtual std::optional<PositionRange> find_archived_range() const = 0;
  // False while too many entries wait for a slow or full disk. Execution must then pause.
  virtual bool has_capacity() const = 0;
  // Only finished segments count, since one that runs out of space is written again.
  virtual uint64_t get_written_segment_count() const = 0;

  // Starts making every appended entry durable. A checkpoint may be published once
  // get_durable_position() has reached its position. A full disk only delays that.
  virtual void request_sync() = 0;
  virtual Position get_durable_position() const = 0;

  // A backup needs the entries from the published checkpoint's position on, so none is trimmed.
  // The first call precedes poll(), unless the history has no checkpoints.
  virtual void set_checkpoint_position(Position position) = 0;
  virtual bool needs_checkpoint() const = 0;  // In order to trim.

  // For a state transfer: starts fetching the entries through `position`, of a log of `epoch`, from
  // `source` or else from other peers. Call it until it returns true, which means that each entry
  // is durable here or trimmed by the peers. Only then may the checkpoint be published, since that
  // gives up this replica's copies in the write-ahead log. An Error ends the attempt, and keeps
  // what has been fetched.
  virtual Result<bool> stage_through(Position position, uint64_t epoch, ReplicaIndex source) = 0;
  // For a state transfer into an empty history: stores which positions `source` has trimmed, so
  // that they never count as lost, even if it fails before they are fetched. Thread-safe, and
  // blocks.
  virtual Status record_source_trim(ReplicaIndex source) = 0;
  // Names the peers that are known to be alive, until cancel_staging(). If those have trimmed a
  // position that this replica's limit would trim too, no call waits for the others.
  virtual void set_live_peers(const std::vector<ReplicaIndex>& peers) = 0;
  // The last position that the attempt has skipped as damaged or missing on every peer, or 0.
  virtual Position get_staging_gap_end() const = 0;
  // Whether there is one, or the peers have trimmed entries, which a loss may have kept unarchived.
  virtual bool has_skipped_entries() const = 0;
  virtual void cancel_staging() = 0;
  // The uncompressed bytes that all calls of stage_through() have fetched.
  virtual uint64_t get_fetched_staging_bytes() const = 0;
  // Stores `entries` in an orphan, from which those that prove to be committed later fill a gap.
  // `on_saved` runs as a task completion. A later call or a discard may cancel both.
  virtual void save_uncommitted_entries(UncommittedEntries entries,
                                        std::function<void(const Status&)> on_saved) = 0;
  // After a state transfer: continues after `position`, which is at least get_last_position().
  virtual void skip_to(Position position) = 0;
  // Follows skip_to(), with the checkpoint's request hash.
  virtual void set_checkpoint_hash(Hash128 hash) = 0;
  // Starts moving the appended entries into full segments, which a discard keeps as orphans.
  // Returns whether that is finished. No reference segment is written until discard().
  virtual bool prepare_discard() = 0;
  // Sets every entry aside; the last position becomes 0. No checkpoint, transferred or not, may be
  // published until `on_durable` has run, as a task completion.
  virtual void discard(std::function<void()> on_durable) = 0;

  // Starts background work, and returns the time at which it must be called again. Call it in
  // every iteration. An Error is fatal, and is returned from then on.
  virtual Result<MonotonicTime> poll(MonotonicTime now) = 0;

  // Thread-safe, and blocks. register_methods() serves it as kHistoryReadMethod.
  virtual Result<HistoryPage> read(const HistoryReadRequest& request) = 0;
  // The same, but it also returns archived entries that are not proven to be this log's. The caller
  // must compare whatever it derives from them with a hash.
  virtual Result<HistoryPage> read_unproven(const HistoryReadRequest& request) = 0;
  virtual void register_methods(RpcRegistry& registry) = 0;

  // The number of positions that are known to be missing or damaged locally.
  virtual uint64_t get_missing_count() const = 0;
  // The time until those are copied, at the recent rate.
  virtual std::optional<Duration> estimate_backfill_time() const = 0;
  // How many of them no replica can supply.
  virtual uint64_t get_lost_count() const = 0;
  // The first range that is known to be missing or damaged locally. Its cost is linear.
  virtual std::optional<PositionRange> find_first_gap() const = 0;
  // Whether every member and the archive have denied having `position`. An outage does not count.
  virtual bool is_lost(Position position) const = 0;
  // Those of PeerList::list_other_members() that may have entries which every peer lacks.
  virtual std::vector<ReplicaIndex> list_possible_holders() const = 0;
  // Empty unless the archive has moved, and its objects may be damaged.
  virtual std::string describe_unverified_archive() const = 0;
  virtual bool has_damaged_archive_copy() const = 0;
  // The last position of the segments that a start has set aside, beyond the checkpoint.
  virtual Position get_orphaned_position() const = 0;
  virtual void report_metrics(MetricSink& sink) const = 0;
};

}  // namespace cidrel
