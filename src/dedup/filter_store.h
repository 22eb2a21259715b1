#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "dedup/background_context.h"
#include "dedup/tier_filter.h"

namespace cidrel {

// The directory of a FilterStore. All calls block, and are thread-safe.
struct FilterFiles {
  FileSystem* file_system;
  std::string directory;

  // Returns the filter of `runs`, like FilterShard::build(). Sets `stored_ids` to the runs that the
  // shard's file covers.
  std::shared_ptr<const FilterShard> load_shard(uint32_t tier, const ShardRange& range,
                                                const std::vector<IdentifiedRun>& runs,
                                                std::vector<RunId>& stored_ids,
                                                std::optional<ReadFailure>& failure) const;
  Status write_shard(uint32_t tier, const ShardRange& range, const FilterShard& shard,
                     const std::vector<IdentifiedRun>& runs) const;
  Status remove_tier(uint32_t tier) const;
  std::string get_path(uint32_t tier, uint64_t shard_index) const;
};

// Keeps a file for each shard of the large tiers' filters, so that a restart reads them instead of
// building them. The files are a cache: no checkpoint names them, and a missing, outdated or
// damaged one costs only time.
//
// A tier is written again only when a fifth of its records are in runs that its files lack, or a
// fifth of its files' runs are gone. A load builds a supplement for the former, and drops the
// latter.
class FilterStore {
 public:
  // The earlier tiers have a bounded size, and change every few seconds.
  static constexpr uint32_t kFirstStoredTier = 2;

  // Nothing is stored if `directory` is empty. It is created for the first file.
  FilterStore(BackgroundContext& context, TaskRunnerFactory& runner_factory, std::string directory);

  const FilterFiles& get_files() const { return files_; }
  // For a result of FilterFiles::load_shard().
  void set_stored_ids(uint32_t tier, uint64_t shard_index, std::vector<RunId> ids);

  // Whether update_files() has yet to see this version of `filter`.
  bool needs_update(uint32_t tier, const TierFilter& filter) const;
  // Starts to write the next outdated file of `filter`, which is current and has `runs`, or to
  // remove the files of an empty tier. `completion` is called after that.
  void update_files(uint32_t tier, const TierFilter& filter, std::vector<IdentifiedRun> runs,
                    const std::function<void()>& completion);
  bool is_writing() const { return is_writing_; }
  // The context's tasks have been cancelled.
  void clear();

 private:
  struct Tier {
    std::vector<std::vector<RunId>> stored_ids;  // By shard.
    std::optional<uint64_t> checked_version;
  };

  BackgroundContext& context_;
  const FilterFiles files_;
  std::array<Tier, kTierCount> tiers_;
  bool is_writing_ = false;
  std::unique_ptr<TaskRunner> runner_;
};

}  // namespace cidrel
