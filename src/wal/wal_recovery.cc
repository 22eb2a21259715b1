#include "wal/wal_recovery.h"

#include <algorithm>

#include "base/coverage.h"
#include "wal/block_reader.h"

namespace cidrel {
namespace {

constexpr uint64_t kReadBlocks = 256;

WalBlockReader create_reader(const SegmentStore& store, OpenMode mode, uint64_t blocks_per_read) {
  const auto open_segment = [&store, mode](uint64_t segment) -> Result<std::unique_ptr<File>> {
    auto file = store.open_segment(segment, mode);
    // A killed process leaves its last writes in the page cache or in the device's cache.
    if (file && mode == OpenMode::kUpdate) CIDREL_RETURN_IF_ERROR((*file)->sync());
    return file;
  };
  return {open_segment, store.get_blocks_per_segment(), blocks_per_read};
}

// What lies at and after the first block with a stale sector.
struct TailSurvey {
  BlockNumber durable_end = 0;
  std::vector<BlockNumber> dirty_blocks;
  std::vector<uint64_t> short_segments;  // Missing, truncated or not prefilled.
};

Result<TailSurvey> survey_tail(const SegmentStore& store, BlockNumber first_block) {
  TailSurvey survey;
  const uint64_t blocks_per_segment = store.get_blocks_per_segment();
  // The free space can be gigabytes, so only the two ends of each later segment are sampled,
  // besides the blocks that a write in flight may have reached.
  BlockNumber scan_end = first_block + kMaxBlocksInFlight;
  WalBlockReader sampler = create_reader(store, OpenMode::kRead, 1);
  for (uint64_t segment = first_block / blocks_per_segment;
       segment < store.get_manifest().end_segment; ++segment) {
    const BlockNumber number = segment * blocks_per_segment;
    CIDREL_ASSIGN_OR_RETURN(const ConstWalBlock block, sampler.read_optional_block(number));
    if (inspect_block(block, number).has_current_sector) scan_end = std::max(scan_end, number + 1);
    const BlockNumber last_number = number + blocks_per_segment - 1;
    CIDREL_ASSIGN_OR_RETURN(const ConstWalBlock last_block,
                            sampler.read_optional_block(last_number));
    if (sampler.get_file_size() < store.get_segment_bytes() ||
        inspect_block(last_block, last_number).has_invalid_sector) {
      survey.short_segments.push_back(segment);
      // The segment that holds the end is completed, so all its missing blocks must be listed.
      scan_end = std::max(scan_end, number + blocks_per_segment);
    }
  }
  WalBlockReader reader = create_reader(store, OpenMode::kRead, kReadBlocks);
  // An interrupted completion of a segment may have written its last block but not all others.
  for (BlockNumber number = first_block;
       number < std::min(round_up(scan_end, blocks_per_segment), store.get_end_block()); ++number) {
    CIDREL_ASSIGN_OR_RETURN(const ConstWalBlock block, reader.read_optional_block(number));
    const BlockInspection inspection = inspect_block(block, number);
    survey.durable_end = std::max(survey.durable_end, inspection.durable_end);
    if (inspection.has_current_sector) {
      scan_end = std::max(scan_end, number + 1 + kMaxBlocksInFlight);
    }
    if (inspection.has_current_sector || inspection.has_invalid_sector) {
      survey.dirty_blocks.push_back(number);
    }
  }
  return survey;
}

// Overwrites the sorted `numbers` with copies of `block`, in one write for each consecutive run.
Status overwrite_blocks(const SegmentStore& store, const std::vector<BlockNumber>& numbers,
                        ByteView block) {
  Bytes run;
  for (size_t index = 0; index < numbers.size(); ++index) {
    run += block;
    const BlockNumber next = numbers[index] + 1;
    if (index + 1 == numbers.size() || numbers[index + 1] != next ||
        next % store.get_blocks_per_segment() == 0) {
      CIDREL_RETURN_IF_ERROR(store.write_blocks(next - run.size() / kWalBlockBytes, run));
      run.clear();
    }
  }
  return {};
}

}  // namespace

Result<WalScan> scan_wal(const SegmentStore& store, OpenMode mode, WalDecoder& decoder) {
  WalScan scan{.usable_end_segment = store.get_manifest().end_segment};
  std::optional<TailSurvey> survey;
  WalBlockReader reader = create_reader(store, mode, kReadBlocks);
  BlockNumber number = store.get_first_block();
  for (; number < store.get_end_block(); ++number) {
    CIDREL_ASSIGN_OR_RETURN(const ConstWalBlock block, reader.read_block(number));
    const BlockInspection inspection = inspect_block(block, number);
    if (inspection.is_complete()) {
      const auto first_sequence = decoder.decode_block(read_block_payload(block));
      const uint64_t segment = number / store.get_blocks_per_segment();
      if (first_sequence &&
          (scan.segment_starts.empty() || scan.segment_starts.back().segment != segment)) {
        scan.segment_starts.push_back({segment, *first_sequence});
      }
      continue;
    }
    if (inspection.has_stale_sector) {
      if (!survey) {
        CIDREL_ASSIGN_OR_RETURN(survey, survey_tail(store, number));
      }
      if (number >= survey->durable_end) break;
      scan.reverted_blocks.push_back(number);
    }
    CIDREL_PROBE("wal.damaged_block");
    scan.has_invalid_sectors = true;
    decoder.report_gap();
  }
  scan.end_block = number;
  if (!survey) return scan;

  const auto short_segment =
      std::ranges::upper_bound(survey->short_segments, number / store.get_blocks_per_segment());
  if (short_segment != survey->short_segments.end()) scan.usable_end_segment = *short_segment;
  for (const BlockNumber dirty_block : survey->dirty_blocks) {
    if (dirty_block >= number &&
        dirty_block < scan.usable_end_segment * store.get_blocks_per_segment()) {
      scan.dirty_blocks.push_back(dirty_block);
    }
  }
  return scan;
}

Status repair_wal(SegmentStore& store, const WalScan& scan) {
  // Zeros keep these blocks a gap when the sectors that prove their loss have been erased.
  CIDREL_RETURN_IF_ERROR(
      overwrite_blocks(store, scan.reverted_blocks, Bytes(kWalBlockBytes, '\0')));
  // Otherwise a later crash could join an unacknowledged write of the last run to the next run's.
  if (!scan.dirty_blocks.empty()) CIDREL_PROBE("wal.torn_tail_erased");
  CIDREL_RETURN_IF_ERROR(overwrite_blocks(store, scan.dirty_blocks, get_empty_block()));
  return store.commit_recovery(scan.usable_end_segment);
}

}  // namespace cidrel
