#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "disk/file_util.h"

// Immutable, checksummed, versioned files. State files, deduplication runs, history segments and
// manifests all have this layout, so transfer, scrubbing and verification need not know them:
//
//   file    = block* metadata_block trailer
//   block   = checksum:u64 payload_size:u32 payload     (the checksum covers offset and salt too)
//   trailer = salt, kind, offset of the metadata block, digest of all blocks, versions, checksum
//
// The salt is the first block's checksum. So if the disk loses a write to a reused file, the blocks
// of its previous content are invalid, while equal contents still give equal files.
//
// The first block is at offset 0 and there is no padding. So blocks with payloads of
// 4096 - kBlockHeaderBytes bytes are aligned, and block `i` is BlockLocation{4096 * i, 4096}.
//
// All calls block. An Error for damaged or truncated content has error_number EBADMSG; one for an
// unexpected kind or version has EPROTO.

namespace cidrel {

inline constexpr size_t kBlockHeaderBytes = 12;

struct BlockFormat {
  std::string_view kind;  // At most 8 characters, such as "history".
  uint32_t version = 0;
  uint32_t oldest_version = version;  // That a reader accepts.
};

struct BlockLocation {
  uint64_t offset = 0;
  uint32_t size = 0;  // Includes kBlockHeaderBytes.
  CIDREL_FIELDS(offset, size)
};

// Identifies the whole content of a file. A manifest stores it next to the file's name.
struct BlockFileDigest {
  uint64_t size = 0;
  uint64_t checksum = 0;
  CIDREL_FIELDS(size, checksum)
  bool operator==(const BlockFileDigest&) const = default;
};

// Has the crash behavior of SequentialFileWriter.
class BlockFileWriter {
 public:
  static Result<BlockFileWriter> create(FileSystem& file_system, const std::string& path,
                                        const BlockFormat& format,
                                        const std::string& reused_path = {});
  // Appends to `content`, which is empty and outlives the writer, instead of to a file.
  static BlockFileWriter create_in_memory(Bytes& content, const BlockFormat& format);

  // `payload` is smaller than 4 GiB.
  Result<BlockLocation> append_block(ByteView payload);
  uint64_t get_size() const { return output_ ? output_->get_size() : content_->size(); }
  // Writes `metadata` and the trailer, and durably publishes the file. A non-empty `path` overrides
  // the path given to create(), within the same directory.
  Result<BlockFileDigest> finish(ByteView metadata, const std::string& path = {});

 private:
  BlockFileWriter(std::unique_ptr<SequentialFileWriter> output, const BlockFormat& format);
  Status append_bytes(ByteView bytes);

  std::unique_ptr<SequentialFileWriter> output_;
  Bytes* content_ = nullptr;  // In place of `output_`.
  std::string kind_;
  uint32_t version_;
  uint64_t salt_ = 0;
  uint64_t running_checksum_ = 0;
};

// Thread-safe. It holds one file descriptor and no content.
class BlockFileReader {
 public:
  // Checks the trailer. A `format` with an empty kind accepts every kind and version.
  static Result<BlockFileReader> open(FileSystem& file_system, const std::string& path,
                                      const BlockFormat& format,
                                      Caching caching = Caching::kDirect);
  // The same for any source of bytes. `name` appears in errors.
  static Result<BlockFileReader> open(std::shared_ptr<const File> file, std::string name,
                                      const BlockFormat& format);

  BlockFileDigest get_digest() const { return digest_; }
  uint32_t get_version() const { return version_; }
  // The offset after the last data block.
  uint64_t get_data_end() const { return metadata_offset_; }
  const std::string& get_name() const { return name_; }
  const File& get_file() const { return *file_; }

  Result<Bytes> read_metadata() const;
  // Returns the payload, with one read.
  Result<Bytes> read_block(BlockLocation location) const;
  // Checks every byte of the file against the trailer.
  Status verify(size_t chunk_bytes = kChunkBytes) const;

 private:
  friend class BlockScanner;
  BlockFileReader() = default;

  std::shared_ptr<const File> file_;
  std::string name_;
  BlockFileDigest digest_;
  uint32_t version_ = 0;
  uint64_t salt_ = 0;
  uint64_t metadata_offset_ = 0;
  uint64_t running_checksum_ = 0;
};

// Reads the data blocks in order, from the block at `offset`, in chunks of `chunk_bytes`.
class BlockScanner {
 public:
  explicit BlockScanner(BlockFileReader reader, size_t chunk_bytes = kChunkBytes,
                        uint64_t offset = 0);

  // Returns the next payload, valid until the next call, or nothing after the last data block.
  Result<std::optional<ByteView>> read_next();
  // The offset of the block that read_next() will return.
  uint64_t get_offset() const { return offset_; }

 private:
  friend class BlockFileReader;

  Result<ByteView> load_bytes(size_t size);

  BlockFileReader reader_;
  size_t chunk_bytes_;
  uint64_t offset_;
  uint64_t buffer_offset_;
  uint64_t running_checksum_ = 0;
  Bytes buffer_;
};

// Checks the content of a file of any kind against its digest while that content is being copied.
class BlockStreamVerifier {
 public:
  explicit BlockStreamVerifier(const BlockFileDigest& digest) : digest_(digest) {}

  // Returns false if the content so far is invalid. After the last byte, true means all is valid.
  bool append(ByteView bytes);

 private:
  // A unit is a block or the trailer. Returns the size of the one that starts with `bytes`, or that
  // of a header if `bytes` is shorter.
  uint64_t get_unit_size(ByteView bytes) const;
  bool verify_unit(ByteView unit);

  BlockFileDigest digest_;
  uint64_t offset_ = 0;  // Of the first unit that has not been verified.
  uint64_t salt_ = 0;
  uint64_t running_checksum_ = 0;
  Bytes partial_unit_;
};

// Opens a file of any kind, verifies all of it and returns its digest.
Result<BlockFileDigest> verify_block_file(FileSystem& file_system, const std::string& path);

// A small file that consists of metadata alone, such as a manifest. The write is atomic and
// durable.
Status write_metadata_file(FileSystem& file_system, const std::string& path,
                           const BlockFormat& format, ByteView metadata);
Result<Bytes> read_metadata_file(FileSystem& file_system, const std::string& path,
                                 const BlockFormat& format);

}  // namespace cidrel
