#pragma once

#include <array>
#include <deque>
#include <memory>
#include <string>

#include "base/task_runner.h"
#include "disk/file_system.h"
#include "state/state_summary.h"

namespace cidrel {

inline constexpr std::string_view kStateHashFilePrefix = "execution-hashes-";

// Records the state hash after each executed entry, so that the replay after a restart
// can be compared with the execution whose replies the clients have seen.
//
// No reply waits for a record. A missing or damaged one is ignored, and the next one covers its
// entry too. The next write erases the damaged ones. The records alternate between two files, and a
// file is overwritten once a checkpoint covers all of its records.
class StateHashLog {
 public:
  struct HashRecord {
    LogIndex index;
    uint64_t log_checksum = 0;  // Identifies the log through `index`.
    uint32_t state_hash = 0;
    uint32_t checksum = 0;  // Of the other fields.
    CIDREL_FIELDS(index, log_checksum, state_hash, checksum)

    uint32_t compute_own_checksum() const;
    // Whether no interrupted write explains its content at `offset` of a file.
    bool is_damaged_at(uint64_t offset) const;
  };

  // Reads the records after `checkpoint_index`, and blocks. Only those that were written with the
  // same `key_fingerprint` apply.
  StateHashLog(FileSystem& file_system, const std::string& directory, uint64_t key_fingerprint,
               LogIndex checkpoint_index, TaskRunnerFactory& runner_factory);

  // Fails if a file in `directory` has damage that no interrupted write explains. Blocks.
  static Status verify_files(FileSystem& file_system, const std::string& directory);

  static HashRecord create_record(const StateSummary& summary, uint64_t key_fingerprint);
  // Returns the intact records of the files in `directory`, in no order. Blocks.
  static std::vector<HashRecord> read_records(FileSystem& file_system,
                                              const std::string& directory);

  // Returns whether a record has the state of `summary` at its index, whatever log led there.
  bool has_recorded_state(const StateSummary& summary) const;
  // Returns whether check_and_record() has an earlier process's record to compare with `summary`.
  bool has_stored_record(const StateSummary& summary) const;
  // The highest index among the records of earlier processes, or 0.
  LogIndex get_last_stored_index() const {
    return stored_records_.empty() ? LogIndex() : stored_records_.back().index;
  }
  // Fails if an earlier process had another state after the same log. Otherwise records `summary`.
  Status check_and_record(const StateSummary& summary);
  // Starts a due write, and returns the time of the next one. With `keeps_covered_records`, the
  // files hold at least the newest 87,000 records, even if the checkpoint covers them.
  MonotonicTime poll(MonotonicTime now, LogIndex checkpoint_index, bool keeps_covered_records);
  // For a discarded state, after which an entry may rightly have another effect.
  void clear_records();
  // Makes every record durable, and blocks. Later records are not written.
  void close_files();

 private:
  struct RecordFile {
    std::string path;
    LogIndex last_index;  // The highest among its records.
    // Only the runner's tasks use these three.
    std::unique_ptr<File> file;
    bool needs_sync = false;
    std::vector<uint64_t> damaged_offsets;
  };

  Status write_bytes(RecordFile& target, uint64_t offset, ByteView bytes);
  Status write_records(RecordFile& target, uint64_t offset, ByteView records, bool is_sync_due);
  Status remove_files();
  void report_status(const Status& status);

  FileSystem& file_system_;
  const std::string directory_;
  const uint64_t key_fingerprint_;
  std::deque<HashRecord> stored_records_;  // Of earlier processes, by index.
  std::array<RecordFile, 2> files_;
  size_t file_index_ = 0;
  uint64_t file_offset_ = 0;
  Bytes unwritten_records_;  // Including those of the running write.
  bool is_writing_ = false;
  bool has_failed_ = false;
  uint64_t generation_ = 0;  // Counts the calls of clear_records().
  MonotonicTime next_write_time_;
  MonotonicTime next_sync_time_;
  std::unique_ptr<TaskRunner> runner_;  // Destroyed first, because its tasks use the members above.
};

// Lets a storage in `to_directory` check its replay of the log in `from_directory`. Blocks.
Status copy_state_hash_log(FileSystem& file_system, const std::string& from_directory,
                           const std::string& to_directory);

}  // namespace cidrel
