#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "disk/block_file.h"
#include "history/segment/segment_name.h"
#include "history/types/request_hashes.h"

// A segment is a block file with a range of entries. Each block is a zstd frame of encoded entries,
// and the metadata is the index of the blocks. The archive stores the same files. That is a full
// segment. In a reference segment, each frame is a block of references instead; see
// log_references.h.

namespace cidrel {

class ReferenceResolver;
class StoredLog;

struct SegmentBlock {
  Position last_position;
  BlockLocation location;
  uint32_t raw_bytes = 0;
  CIDREL_FIELDS(last_position, location, raw_bytes)
};

// A block on its way from one replica's segment to another's.
struct CopiedBlock {
  uint32_t entry_count = 0;
  std::optional<uint32_t> raw_bytes;  // Set if `content` is compressed.
  Bytes content;
  LogBranches branches;  // They cover the block.
  // The request hashes before and after the block, where they are known.
  std::optional<Hash128> previous_hash;
  std::optional<Hash128> last_hash;
  CIDREL_FIELDS(entry_count, raw_bytes, content, branches, previous_hash, last_hash)
};

// Returns uncompressed blocks of at most `block_bytes`, or of one entry.
std::vector<CopiedBlock> split_into_blocks(const HistoryPage& page, uint64_t block_bytes);

// Gets a finished segment that ends before the first branch, under a temporary `path`, before the
// segment is published. Blocks.
using UntaggedSegmentHandler = std::function<Status(PositionRange range, const std::string& path)>;

class SegmentWriter {
 public:
  // `name_suffix` tells concurrent writers with one `first_position` apart.
  static Result<SegmentWriter> create(FileSystem& file_system, const std::string& directory,
                                      Position first_position, const std::string& reused_path = {},
                                      std::string_view name_suffix = {});
  static SegmentWriter create_in_memory(Bytes& content, Position first_position, std::string owner);
  // append_block() then takes blocks of references.
  static Result<SegmentWriter> create_for_references(FileSystem& file_system,
                                                     const std::string& directory,
                                                     Position first_position,
                                                     const ReferencedLog& log,
                                                     const std::string& reused_path);

  PositionRange get_range() const { return range_; }
  bool takes_references() const { return referenced_log_.has_value(); }
  uint64_t get_raw_bytes() const { return raw_bytes_; }
  // `is_urgent` trades size for speed.
  Status append_block(ByteView entries, uint64_t entry_count, bool is_urgent = false);
  Status append_copied_block(const CopiedBlock& block);
  // For the entries of append_block().
  void append_branches(const LogBranches& branches) { branches_.append_branches(branches); }
  // Records the hash through the last appended entry. Fails if another one is recorded there.
  Status record_request_hash(const std::optional<Hash128>& hash);
  // Durably publishes the segment, which has at least one block, under its name plus `suffix`.
  Result<SegmentInfo> finish(std::string_view suffix = {},
                             const UntaggedSegmentHandler& handle_untagged = {});

 private:
  SegmentWriter(BlockFileWriter output, std::string directory, Position first_position);

  Status append_frame(ByteView frame, uint64_t entry_count, uint32_t raw_bytes);

  BlockFileWriter output_;
  FileSystem* file_system_ = nullptr;  // Null for a segment in memory.
  std::string directory_;
  std::string owner_;
  LogBranches branches_;
  std::vector<HashPoint> hash_points_;
  PositionRange range_;
  std::optional<ReferencedLog> referenced_log_;
  uint64_t raw_bytes_ = 0;
  std::vector<SegmentBlock> blocks_;
  Bytes compressed_;
};

// Thread-safe. An Error for damaged content has error_number EBADMSG.
class SegmentReader {
 public:
  // Checks that the file holds `range`. `name` appears in errors.
  static Result<SegmentReader> open(std::shared_ptr<const File> file, const std::string& name,
                                    PositionRange range) {
    return open(std::move(file), name, {range}, nullptr);
  }
  // The same for either kind of segment. A reference segment needs `log`, which outlives the
  // reader.
  static Result<SegmentReader> open(std::shared_ptr<const File> file, const std::string& name,
                                    const SegmentInfo& segment, const StoredLog* log);

  PositionRange get_range() const { return range_; }
  // The cluster ID (see history_owner.h) or an archived object's directory. Empty in the files
  // of release 0.1.0, and in the archived objects of 0.2.0.
  const std::string& get_owner() const { return owner_; }
  uint32_t get_version() const { return input_.get_version(); }
  uint64_t get_checksum() const { return input_.get_digest().checksum; }
  const LogBranches& get_branches() const { return branches_; }
  // Returns the request hash through `position`, if that is a block boundary and has one.
  std::optional<Hash128> find_request_hash(Position position) const;
  const std::vector<SegmentBlock>& get_blocks() const { return blocks_; }
  // Returns entries from `request.from`, which is in the range, up to the end of the segment. A
  // damaged block ends the page; it is an Error if it holds the first entry.
  Result<HistoryPage> read(const HistoryReadRequest& request) const;
  // Returns about `max_bytes` of blocks from the start of `range`, which is in the segment. Whole
  // blocks of a full segment stay compressed.
  Result<std::vector<CopiedBlock>> read_blocks(PositionRange range, size_t max_bytes,
                                               const EntryHasher& hasher) const;
  // Includes the referenced commands.
  Status verify() const;

 private:
  SegmentReader(BlockFileReader input, std::string name, PositionRange range,
                std::vector<SegmentBlock> blocks);
  Result<HistoryPage> read_hashed_page(HistoryReadRequest request, const EntryHasher& hasher) const;
  // Returns nothing for a full segment.
  std::optional<ReferenceResolver> create_resolver(uint64_t entry_count, uint64_t max_bytes) const;
  Result<Bytes> read_entries(const SegmentBlock& block, Position first_position,
                             std::optional<ReferenceResolver>& resolver) const;

  BlockFileReader input_;
  std::string name_;
  std::string owner_;
  LogBranches branches_;
  std::vector<HashPoint> hash_points_;  // By position.
  PositionRange range_;
  std::vector<SegmentBlock> blocks_;
  std::optional<ReferencedLog> referenced_log_;
  const StoredLog* log_ = nullptr;
};

struct SegmentCopyOptions {
  uint64_t block_bytes = 0;
  // If set, the segment may end early: at this uncompressed size, or where the source fails.
  std::optional<uint64_t> max_raw_bytes;
  std::string_view name_suffix;
  UntaggedSegmentHandler handle_untagged;
};

// Writes the entries of `range`, which is not empty, from `source` to a segment in `directory`.
Result<SegmentInfo> copy_to_segment(const HistorySource& source, PositionRange range,
                                    FileSystem& file_system, const std::string& directory,
                                    const SegmentCopyOptions& options);

}  // namespace cidrel
