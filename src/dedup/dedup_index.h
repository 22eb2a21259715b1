#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/task_runner.h"
#include "dedup/options.h"
#include "dedup/record.h"
#include "disk/block_file.h"
#include "disk/spare_file_pool.h"

namespace cidrel {

// An exact map from a request ID's key to its newest record. Recent records are in memory, and
// older ones in sorted runs on disk, behind in-memory filters.
//
// Calls must not overlap each other or a completion, and none blocks. Background work advances by
// the completions of the index's own runners. To execute a batch:
//
//   if (!index.prepare_lookups(keys)) return false;   // Repeat after a later task completion.
//   for each command: index.find(key), and index.insert(key, record) if it is new.
class DedupIndex {
 public:
  // Starts empty. `directory` exists, and may be shared. New files are named "dedup-*", and
  // `unique_seed`, which is random per process start, makes those names unique. They overwrite
  // files of `spare_files`, if that is set. See FilterStore for `filter_directory`.
  DedupIndex(const DedupOptions& options, FileSystem& file_system, std::string directory,
             TaskRunnerFactory& runner_factory, uint64_t unique_seed,
             SpareFilePool* spare_files = nullptr, std::string filter_directory = {});
  ~DedupIndex();

  // Replaces the content by `files`, the result of a seal() on any replica, or none. They load in
  // the background, while prepare_lookups() returns false. Pending seal callbacks are dropped.
  // Files that the index has already, with the same name and digest, are not read again. `periods`
  // are those of the state that was sealed.
  void reset(const std::vector<DedupFile>& files, const IdPeriods& periods = {});
  // Blocks to open the files of the last reset(). Their filters are then built while the owner does
  // other work, before it delivers any completion.
  void open_runs_now();
  const DedupOptions& get_options() const;
  bool is_loaded() const;
  // From 0 to 1.
  double get_load_progress() const;

  // A hint that `keys` will be looked up soon. Starts the disk reads that they may need,
  // except for deferrable keys. The last three arguments are those of DeferralRule.
  PrefetchOutcome prefetch(std::span<const DedupKey> keys,
                           std::span<const uint8_t> is_deferrable = {},
                           std::span<const VerifiedKey> verified_keys = {},
                           std::span<const IdTime> id_times = {});
  // Returns a function that any thread may call. Its result is that of a prefetch() at the time of
  // this call, but it starts no read.
  std::function<PrefetchOutcome(std::span<const DedupKey>)> create_prober();
  // Returns whether find() can answer for all of `keys`; otherwise disk reads are under way. A key
  // in a damaged block stays unresolved until the file is repaired or reset() is called.
  // `outcome` may come from a prefetch() of the same keys, and saves probing the filters again.
  // It does not wait for the record of a deferrable key that has a collision, unless that is in a
  // run with records on both sides of the rule's threshold.
  bool prepare_lookups(std::span<const DedupKey> keys, const PrefetchOutcome& outcome = {},
                       const DeferralRule& rule = {});
  // Returns the newest record of `key`, which was in the last prepare_lookups(). That call returned
  // true, and only find() and insert() were called since. `reply` is valid for as long.
  std::optional<DedupRecord> find(const DedupKey& key) const;
  // find() has each record among this many of the newest positions, for a deferrable key too.
  uint64_t get_resident_position_count() const;
  // A quick test, under the same conditions. If it is false, the index holds no record of `key` or
  // of a colliding key, and find() and find_collision() may be skipped.
  bool may_collide(const DedupKey& key) const;
  // A hint that `key` is a few lookups away. The lines that prefetch() requested for a large batch
  // are often not in the cache by then.
  void prefetch_recent(const DedupKey& key) const;
  // For a deferrable key of the last prepare_lookups(), for which find() has no record after the
  // rule's `threshold`. Tells whether such a record exists for any key with the same leading
  // `collision_prefix_bits`. The filters decide that without a read, and it depends on the inserted
  // records alone. So all replicas can leave the command without effect, and none has to wait to
  // learn whether it is a retry. kResolved and kPending differ between replicas. Retired records
  // do not count, and instead each key with a retired time has a collision.
  Collision find_collision(const DedupKey& key, Position threshold) const;
  // The record that is read for a deferred key stays in memory until that key is looked up again.
  // Call this several times a second, to release those whose commands have not returned.
  void expire_reservations(MonotonicTime now);

  // False while filter updates lag, since sealed records stay in memory until a filter covers them,
  // and while merges lag. To bound that memory and the count of runs, the caller then inserts
  // nothing. Background work alone ends this state.
  bool has_capacity() const;
  // Positions do not decrease, and are after the sealed ones. The record may be speculative, and
  // `key` may be present already.
  void insert(const DedupKey& key, const DedupRecord& record);
  // Removes the records after `position`, none of them sealed, in time proportional to their count.
  void roll_back(Position position);

  // Writes the records through `position`, which are committed, to disk. Then calls `callback`,
  // from a task completion, with durable files that hold exactly the records through `position`,
  // less forgotten ones. Seals complete in order, and wait while the disk is full. The files omit
  // each run that ends at or before `floor`, and the callback then calls expire_through(`floor`).
  using SealCallback = std::function<void(std::vector<DedupFile> files)>;
  void seal(Position position, SealCallback callback, Position floor = {});
  // Allows the records through `position` to be dropped, at a time that differs between replicas.
  // So the caller compares the position of a found record with its own window. `window_size` is the
  // count of retained commands, or 0 without a limit. With a limit, a merged run holds at most a
  // quarter of the window or of the unexpired records, whichever is more.
  void expire_through(Position position, uint64_t window_size);
  // No further run gets records on both sides of a multiple of `step`, unless that is 0. So no
  // lookup waits for a read to compare a collision with such a threshold.
  void set_run_alignment(uint64_t step);
  // A merge is given up when it would leave less of the disk free.
  void set_min_free_bytes(uint64_t byte_count);

  // For the later calls of prepare_lookups(). The change may be speculative, and affects no period
  // that ends before a sealed record. Once a retired period's runs are split, no lookup waits for a
  // read to tell whether a colliding record is retired.
  void set_periods(std::shared_ptr<const IdPeriods> periods);
  // Frees the filters of the records that `periods`, which has committed, has retired.
  void drop_retired_filters(const IdPeriods& periods);
  // Whether every record of the period that ends at `end` is in a split run.
  bool has_split_period(Position end) const;

  // The index removes no complete file. This returns, once, each file that it no longer reads and
  // that no later seal will list. The caller removes it when no checkpoint or transfer needs it,
  // and at start-up removes the files that its checkpoint does not name.
  std::vector<DedupFile> take_obsolete_files();
  // Returns files in which a read failed, again after each further failure. The index reopens and
  // retries by itself, so a repair consists of renaming a good copy to the same name.
  std::vector<DedupFile> take_damaged_files();
  // An Error after a failed write (see is_resource_exhaustion() for exceptions) or an unknown
  // format version.
  const Status& get_fatal_status() const;

  // The searches of runs that have finished without an error.
  uint64_t count_disk_lookups() const;
  uint64_t count_filter_updates() const;
  uint64_t count_merge_steps() const;
  // The records that the index can still take, and the records that its smallest filter can hold.
  uint64_t count_free_records() const;
  uint64_t get_shard_capacity() const;
  uint64_t get_memory_bytes() const;
  // The part of that which grows with the count of records: filters and block indexes.
  uint64_t get_run_memory_bytes() const;
  uint64_t get_disk_bytes() const;
  // Whether a load, seal, merge or filter update is under way.
  bool has_background_work() const;
  void report_metrics(MetricSink& sink) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cidrel
