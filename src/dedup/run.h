#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/append_buffer.h"
#include "dedup/block_index.h"
#include "dedup/record.h"
#include "disk/block_file.h"

// A run is an immutable block file of records in key order. A key has at most one record of each
// IdPeriod. The blocks are:
//
//   record block = (key:u128 (0:u8 id_time:varint)? position:varint fingerprint:u64 reply:string)*
//   prefix block = (difference of a key's prefix from the previous one in the block:varint)*
//   metadata     = RunSummary
//
// The prefix blocks repeat the first kMaxPrefixBits of each key, so that a filter is built from a
// tenth of the file. All calls block.

namespace cidrel {

inline constexpr uint32_t kMaxPrefixBits = 52;
inline constexpr BlockFormat kRunFormat{"dedup", 2};

// Which of the records at its positions a run holds. A period's runs are *split* in the last tier.
struct RunSelection {
  enum class Kind : uint8_t { kAll, kOrdered, kOutliers };

  Kind kind = Kind::kAll;
  IdTimeRange times;  // Of the IdPeriod.
  CIDREL_FIELDS(kind, times)

  bool contains(IdTime time) const {
    return kind == Kind::kAll || times.contains(time) == (kind == Kind::kOrdered);
  }
};

enum class RetiredRecords : uint8_t { kNone, kAll, kUnknown };

struct RunSummary {
  uint32_t tier = 0;
  uint64_t record_count = 0;
  Position first_position;
  Position last_position;
  BlockIndex record_blocks;
  BlockIndex prefix_blocks;
  RunSelection selection;  // The encoding omits the default.

  bool is_split(const IdPeriods& periods) const;
  RetiredRecords classify_records(const IdPeriods& periods) const;
};

Bytes encode_run_summary(const RunSummary& summary);

struct KeyedRecord {
  DedupKey key;
  DedupRecord record;
};

// Reads the next record of a record block. Returns false if it is malformed.
bool decode_record(ByteReader& block, KeyedRecord& entry);

// The order in which RunWriter takes records: by key, and the newest of one key first.
inline bool precedes_in_run(const KeyedRecord& left, const KeyedRecord& right) {
  return left.key != right.key ? left.key < right.key
                               : left.record.position > right.record.position;
}

// What some runs hold for a key.
struct RunMatches {
  std::optional<OwnedDedupRecord> record;  // The newest one.
  // Of the newest record that is not retired, of a colliding key or of the key itself.
  Position collision_position;
};

// A failed read, with the file to repair.
struct ReadFailure {
  DedupFile file;
  Error error;
};

// Thread-safe. It holds a file descriptor and the block index.
class Run {
 public:
  static Result<std::shared_ptr<const Run>> open(FileSystem& file_system,
                                                 const std::string& directory,
                                                 const DedupFile& file);
  Run(FileSystem& file_system, std::string path, DedupFile file, BlockFileReader reader,
      RunSummary summary);

  const DedupFile& get_file() const { return file_; }
  const RunSummary& get_summary() const { return summary_; }
  uint64_t get_memory_bytes() const;

  // Updates `matches` with the records that are newer.
  Status search(const DedupKey& key, uint32_t collision_bits, const IdPeriods& periods,
                RunMatches& matches) const;
  // After a failure it reopens the file, which may have been repaired, and tries once more.
  Result<Bytes> read_block(const RunBlock& block) const;
  BlockFileReader get_reader() const;
  Status reopen() const;

 private:
  FileSystem& file_system_;
  std::string path_;
  DedupFile file_;
  RunSummary summary_;
  mutable std::mutex reader_mutex_;
  mutable BlockFileReader reader_;
};

using RunResult = Result<std::shared_ptr<const Run>>;

class RunWriter {
 public:
  static Result<RunWriter> create(FileSystem& file_system, const std::string& directory,
                                  const std::string& name, uint32_t block_bytes,
                                  const std::string& reused_path = {});

  // Precedes the first entry. Without it, the writer takes all entries, as those of one period.
  void select_records(RunSelection selection, std::shared_ptr<const IdPeriods> periods);
  // Entries arrive in the order of precedes_in_run(). Only the first of each key and period is
  // written. An older one may cause collisions after the newer one is retired.
  Status append(const KeyedRecord& entry);
  uint64_t get_size() const { return output_.get_size(); }
  uint64_t get_record_count() const { return summary_.record_count; }
  Result<std::shared_ptr<const Run>> finish(uint32_t tier);

 private:
  struct OpenBlock {
    AppendBuffer payload;
    uint32_t first_prefix = 0;
  };

  RunWriter(FileSystem& file_system, std::string directory, std::string name, uint32_t block_bytes,
            BlockFileWriter output);
  Status flush_block(OpenBlock& block, BlockIndex& block_index);

  FileSystem* file_system_;
  std::string directory_;
  std::string name_;
  uint32_t block_bytes_;
  BlockFileWriter output_;
  RunSummary summary_;
  OpenBlock records_;
  OpenBlock prefixes_;
  std::shared_ptr<const IdPeriods> periods_;
  DedupKey last_key_;
  Position last_position_;
};

// Reads all records of a run in key order.
class RecordCursor {
 public:
  RecordCursor(std::shared_ptr<const Run> run, size_t chunk_bytes);

  // Moves to the first or next record. Returns false after the last one.
  Result<bool> advance();
  // Valid until the next advance(), or a move of the cursor.
  const KeyedRecord& get_entry() const { return entry_; }
  const Run& get_run() const { return *run_; }

 private:
  std::shared_ptr<const Run> run_;
  BlockScanner scanner_;
  size_t next_block_index_ = 0;
  ByteReader block_{{}};
  KeyedRecord entry_;
};

// Reads the key prefixes of a run in ascending order, from `first_prefix`. Prefixes have
// kMaxPrefixBits bits.
class PrefixCursor {
 public:
  PrefixCursor(const Run& run, uint64_t first_prefix);

  // Returns the next prefixes below `end_prefix`: some of them, or none if there are no more. The
  // span is valid until the next call.
  Result<std::span<const uint64_t>> read_below(uint64_t end_prefix);

 private:
  Status decode_prefixes();

  const Run* run_;
  uint64_t first_prefix_;
  size_t next_block_index_;
  Bytes block_;
  size_t block_offset_ = 0;
  uint64_t last_prefix_ = 0;
  std::vector<uint64_t> prefixes_;
  size_t next_prefix_index_ = 0;
};

}  // namespace cidrel
