#include "disk/block_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/hash.h"
#include "disk/memory_file.h"
#include "support/simulated_file_system.h"

namespace cidrel {
namespace {

using testing::HasSubstr;

constexpr BlockFormat kFormat{"test", 3};
constexpr size_t kSmallChunks = kIoAlignment;

class BlockFileTest : public testing::Test {
 protected:
  Result<BlockFileDigest> write_file(const std::vector<Bytes>& payloads) {
    CIDREL_ASSIGN_OR_RETURN(auto writer, BlockFileWriter::create(disk_, "/file", kFormat));
    locations_.clear();
    for (const Bytes& payload : payloads) {
      CIDREL_ASSIGN_OR_RETURN(locations_.emplace_back(), writer.append_block(payload));
    }
    return writer.finish("metadata");
  }

  static Status verify_content(Bytes content) {
    CIDREL_ASSIGN_OR_RETURN(
        const auto reader,
        BlockFileReader::open(std::make_shared<MemoryFile>(std::move(content)), "copy", kFormat));
    return reader.verify(kSmallChunks);
  }

  simulation::Scheduler scheduler_;
  simulation::SimulatedFileSystem disk_{scheduler_};
  std::vector<BlockLocation> locations_;
};

TEST_F(BlockFileTest, ReadsBlocksByLocationAndInOrder) {
  const std::vector<Bytes> payloads{Bytes(4096 - kBlockHeaderBytes, 'a'), "", Bytes(20000, 'b'),
                                    "c"};
  const BlockFileDigest digest = *write_file(payloads);
  EXPECT_EQ(locations_[1].offset, 4096);
  const auto reader = *BlockFileReader::open(disk_, "/file", kFormat);
  EXPECT_EQ(*reader.read_metadata(), "metadata");
  EXPECT_EQ(*verify_block_file(disk_, "/file"), digest);
  BlockScanner scanner(reader, kSmallChunks);
  for (size_t index = 0; index < payloads.size(); ++index) {
    EXPECT_EQ(*reader.read_block(locations_[index]), payloads[index]);
    EXPECT_EQ(*scanner.read_next(), payloads[index]);
  }
  EXPECT_EQ(*scanner.read_next(), std::nullopt);
}

TEST_F(BlockFileTest, BlockOfAnotherFileAtTheSameOffsetIsDamage) {
  ASSERT_TRUE(write_file({"old 0", "old 1", "old 2"}));
  const Bytes old_content = disk_.get_content("/file");
  const BlockFileDigest digest = *write_file({"new 0", "new 1", "new 2"});
  for (const BlockLocation& location : locations_) {
    Bytes content = disk_.get_content("/file");
    content.replace(location.offset, location.size, old_content, location.offset, location.size);
    const auto reader =
        *BlockFileReader::open(std::make_shared<MemoryFile>(content), "copy", kFormat);
    const Result<Bytes> payload = reader.read_block(location);
    ASSERT_FALSE(payload);
    EXPECT_EQ(payload.get_error().error_number, EBADMSG);
    EXPECT_FALSE(BlockScanner(reader, kSmallChunks, location.offset).read_next());
    EXPECT_FALSE(BlockStreamVerifier(digest).append(content));
  }
}

// A replica discards damaged files, so another layout must never look like damage.
TEST_F(BlockFileTest, LastFortyBytesIdentifyAnotherLayoutVersion) {
  for (const uint32_t layout_version : {1U, 3U}) {
    const Bytes trailer = Bytes(28, 't') + encode_values(layout_version);
    const Status status =
        verify_content(Bytes(100, 'b') + trailer + encode_values(compute_checksum(trailer)));
    ASSERT_FALSE(status);
    EXPECT_EQ(status.get_error().error_number, EPROTO);
  }
}

TEST_F(BlockFileTest, DetectsEveryBitFlipAndTruncation) {
  ASSERT_TRUE(write_file({"first", "second"}));
  const Bytes content = disk_.get_content("/file");
  for (size_t bit_index = 0; bit_index < content.size() * 8; ++bit_index) {
    Bytes damaged = content;
    damaged[bit_index / 8] ^= static_cast<char>(1 << (bit_index % 8));
    ASSERT_EQ(verify_content(damaged).get_error().error_number, EBADMSG) << bit_index;
  }
  for (size_t size = 0; size < content.size(); ++size) {
    ASSERT_EQ(verify_content(content.substr(0, size)).get_error().error_number, EBADMSG) << size;
  }
}

TEST_F(BlockFileTest, StreamVerifierDetectsEveryBitFlipForAnyChunkSize) {
  const BlockFileDigest digest = *write_file({"first", "", Bytes(100, 'b')});
  const auto is_accepted = [&digest](ByteView content, size_t chunk_bytes) {
    BlockStreamVerifier verifier(digest);
    for (size_t offset = 0; offset < content.size(); offset += chunk_bytes) {
      if (!verifier.append(content.substr(offset, chunk_bytes))) return false;
    }
    return true;
  };
  for (const size_t chunk_bytes : {1, 5, 12, 17, 64, 4096}) {
    EXPECT_TRUE(is_accepted(disk_.get_content("/file"), chunk_bytes)) << chunk_bytes;
    for (uint64_t bit_index = 0; bit_index < 8 * digest.size; ++bit_index) {
      disk_.flip_bit("/file", bit_index);
      ASSERT_FALSE(is_accepted(disk_.get_content("/file"), chunk_bytes)) << bit_index;
      disk_.flip_bit("/file", bit_index);
    }
  }
  ASSERT_EQ(write_file({"other", "", Bytes(100, 'b')})->size, digest.size);
  EXPECT_FALSE(is_accepted(disk_.get_content("/file"), 64));
}

TEST_F(BlockFileTest, DetectsValidBlockFromAnotherFile) {
  // With equal first blocks, the files have the same salt.
  ASSERT_TRUE(write_file({"same", "aaaa", "bbbb"}));
  const Bytes first_blocks = disk_.get_content("/file").substr(0, locations_[2].offset);
  ASSERT_TRUE(write_file({"same", "cccc", "bbbb"}));
  const Bytes mixed = first_blocks + disk_.get_content("/file").substr(first_blocks.size());
  EXPECT_THAT(verify_content(mixed).get_error().message, HasSubstr("digest"));
}

TEST_F(BlockFileTest, RefusesAnotherVersion) {
  ASSERT_TRUE(write_file({}));
  const Error error = BlockFileReader::open(disk_, "/file", {"test", 4}).get_error();
  EXPECT_EQ(error.error_number, EPROTO);
  EXPECT_THAT(error.message, HasSubstr("version 3, but this build reads 'test' version 4"));
}

TEST_F(BlockFileTest, PowerLossAtEveryOperationLeavesOldOrNewFile) {
  for (uint64_t operation_count = 0;; ++operation_count) {
    const BlockFileDigest old_digest = *write_file({"old"});
    disk_.crash_after(operation_count);
    const Result<BlockFileDigest> written = write_file({Bytes(10000, 'n')});
    disk_.cancel_armed_faults();
    disk_.lose_power(0.5);
    disk_.restart();
    const BlockFileDigest digest = *verify_block_file(disk_, "/file");
    if (written) {
      EXPECT_EQ(digest, *written);
      break;
    }
    EXPECT_TRUE(digest == old_digest || digest.size > 10000);
  }
}

TEST_F(BlockFileTest, FullDiskLeavesNoFile) {
  disk_.set_capacity(8192);
  EXPECT_TRUE(is_resource_exhaustion(write_file({Bytes(10000, 'n')}).get_error()));
  EXPECT_THAT(disk_.list_files(), testing::IsEmpty());
}

}  // namespace
}  // namespace cidrel
