#include "wal/segment_store.h"

#include <algorithm>
#include <charconv>

#include "base/coverage.h"
#include "base/hash.h"

namespace cidrel {
namespace {

constexpr std::string_view kSegmentPrefix = "segment-";
constexpr uint64_t kMaxSegmentCount = uint64_t{1} << 20;
constexpr uint64_t kMaxBlockNumber = uint64_t{1} << 47;

bool is_plausible(const WalManifest& manifest) {
  return manifest.blocks_per_segment > 0 && manifest.first_segment > 0 &&
         manifest.end_segment - manifest.first_segment <= kMaxSegmentCount &&
         manifest.first_segment <= manifest.end_segment &&
         manifest.end_segment <= kMaxBlockNumber / manifest.blocks_per_segment;
}

Status write_empty_segment(FileSystem& file_system, const std::string& path, uint64_t segment_bytes,
                           uint64_t filled_bytes) {
  CIDREL_ASSIGN_OR_RETURN(auto file,
                          file_system.open_file(path, OpenMode::kCreate, Caching::kBuffered));
  CIDREL_RETURN_IF_ERROR(file->allocate(segment_bytes));
  CIDREL_ASSIGN_OR_RETURN(file, file_system.open_file(path, OpenMode::kUpdate, Caching::kDirect));
  const AlignedBuffer buffer(std::min(filled_bytes, kWriteChunkBytes));
  const std::span<char> blocks = buffer.get_bytes();
  for (size_t offset = 0; offset < blocks.size(); offset += kWalBlockBytes)
    get_empty_block().copy(&blocks[offset], kWalBlockBytes);
  for (uint64_t offset = 0; offset < filled_bytes; offset += blocks.size()) {
    CIDREL_RETURN_IF_ERROR(
        file->write_at(offset, view_bytes(blocks).substr(0, filled_bytes - offset)));
  }
  return file->sync();
}

}  // namespace

Result<SegmentStore> SegmentStore::load(FileSystem& file_system, const std::string& directory,
                                        uint64_t default_segment_bytes) {
  SegmentStore store(file_system, directory);
  CIDREL_ASSIGN_OR_RETURN(const auto manifest,
                          read_wal_manifest(file_system, store.get_manifest_path()));
  if (manifest) {
    store.manifest_ = *manifest;
  } else {
    CIDREL_RETURN_IF_ERROR(store.rebuild_manifest(default_segment_bytes));
  }
  if (!is_plausible(store.manifest_)) {
    return make_error("{} has an invalid range of segments: {} to {}, with {} blocks each",
                      directory, store.manifest_.first_segment, store.manifest_.end_segment,
                      store.manifest_.blocks_per_segment);
  }
  return store;
}

Status SegmentStore::rebuild_manifest(uint64_t default_segment_bytes) {
  CIDREL_ASSIGN_OR_RETURN(auto segments, list_segments());
  SealedSegments sealed(file_system_, directory_);
  CIDREL_RETURN_IF_ERROR(sealed.load(UINT64_MAX));
  const bool has_only_sealed_segments = segments.empty();
  if (has_only_sealed_segments) segments = sealed.list_numbers();
  uint64_t segment_bytes = 0;
  for (const uint64_t segment : segments) {
    CIDREL_ASSIGN_OR_RETURN(const auto file, sealed.open_segment(segment));
    CIDREL_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    segment_bytes = std::max(segment_bytes, size);
  }
  if (segment_bytes < kWalBlockBytes) segment_bytes = default_segment_bytes;
  manifest_.blocks_per_segment = segment_bytes / kWalBlockBytes;
  // A new log's manifest is stored before its first segment.
  if (segments.empty()) return {};
  CIDREL_PROBE("wal.manifest_rebuilt");
  manifest_.end_segment = segments.back() + 1;
  manifest_.first_segment = has_only_sealed_segments ? manifest_.end_segment : segments.front();
  manifest_.tail_token = kLostManifestToken;
  return {};
}

Result<std::vector<uint64_t>> SegmentStore::list_segments() const {
  CIDREL_ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(directory_));
  std::vector<uint64_t> segments;
  for (const std::string& name : names) {
    if (!name.starts_with(kSegmentPrefix)) continue;
    uint64_t segment = 0;
    std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), segment);
    if (join_path(directory_, name) == get_segment_path(segment)) segments.push_back(segment);
  }
  return segments;
}

Result<std::unique_ptr<File>> SegmentStore::open_segment(uint64_t segment, OpenMode mode) const {
  return file_system_.open_file(get_segment_path(segment), mode, Caching::kDirect);
}

Status SegmentStore::write_blocks(BlockNumber first_block, ByteView blocks) const {
  CIDREL_ASSIGN_OR_RETURN(const auto file,
                          open_segment(first_block / get_blocks_per_segment(), OpenMode::kUpdate));
  const AlignedBuffer buffer(blocks.size());
  std::ranges::copy(blocks, buffer.get_bytes().begin());
  CIDREL_RETURN_IF_ERROR(file->write_at(first_block % get_blocks_per_segment() * kWalBlockBytes,
                                        view_bytes(buffer.get_bytes())));
  return file->sync();
}

uint64_t SegmentStore::compute_inode_checksum(const WalManifest& manifest) {
  inode_checksums_.erase(inode_checksums_.begin(),
                         inode_checksums_.lower_bound(manifest.first_segment));
  inode_checksums_.erase(inode_checksums_.lower_bound(manifest.end_segment),
                         inode_checksums_.end());
  uint64_t sum = 1;
  for (uint64_t segment = manifest.first_segment; segment < manifest.end_segment; ++segment) {
    if (!inode_checksums_.contains(segment)) {
      const Result<FileOrigin> file = file_system_.get_file_origin(get_segment_path(segment));
      if (!file) return 0;
      inode_checksums_[segment] =
          compute_checksum(encode_values(segment, file->inode_number, file->birth_time));
    }
    sum += inode_checksums_[segment];
  }
  return sum;
}

std::optional<bool> SegmentStore::has_replaced_segment() {
  const uint64_t checksum = compute_inode_checksum(manifest_);
  if (checksum == 0 || manifest_.inode_checksum == 0) return std::nullopt;
  return checksum != manifest_.inode_checksum;
}

Status SegmentStore::store_manifest(WalManifest manifest) {
  manifest.inode_checksum = compute_inode_checksum(manifest);
  manifest.version = kWalFormatVersion;
  ++manifest.generation;
  CIDREL_RETURN_IF_ERROR(write_wal_manifest(file_system_, get_manifest_path(), manifest));
  manifest_ = manifest;
  return {};
}

Status SegmentStore::commit_recovery(uint64_t end_segment) {
  WalManifest manifest = manifest_;
  manifest.end_segment = end_segment;
  CIDREL_RETURN_IF_ERROR(store_manifest(manifest));
  CIDREL_ASSIGN_OR_RETURN(const auto segments, list_segments());
  for (const uint64_t segment : segments) {
    if (segment < manifest_.end_segment) continue;
    CIDREL_PROBE("wal.unlisted_segment_removed");
    CIDREL_RETURN_IF_ERROR(file_system_.remove_file(get_segment_path(segment)));
  }
  CIDREL_RETURN_IF_ERROR(remove_temporary_files(file_system_, directory_));
  // The previous process may have ended before it synced the creation of the manifest.
  return file_system_.sync_directory(directory_);
}

Status SegmentStore::set_tail_token(uint64_t token) {
  if (token == manifest_.tail_token) return {};
  WalManifest manifest = manifest_;
  manifest.tail_token = token;
  return store_manifest(manifest);
}

Status SegmentStore::create_segment_file(const std::string& path, uint64_t filled_bytes,
                                         uint64_t min_free_bytes) const {
  CIDREL_ASSIGN_OR_RETURN(const uint64_t available_bytes, get_available_bytes());
  if (available_bytes < get_segment_bytes() + min_free_bytes) {
    return make_system_error(
        ENOSPC, "cannot add a segment of {} bytes to {}, which has {} bytes free and keeps {}",
        get_segment_bytes(), directory_, available_bytes, min_free_bytes);
  }
  Status status = write_empty_segment(file_system_, path, get_segment_bytes(), filled_bytes);
  // The next start removes a file that cannot be removed now.
  if (!status) std::ignore = file_system_.remove_file(path);
  return status;
}

Status SegmentStore::allocate_segments(uint64_t count, uint64_t min_free_bytes) {
  WalManifest manifest = manifest_;
  for (uint64_t index = 0; index < count; ++index, ++manifest.end_segment) {
    const Status created =
        create_segment_file(get_segment_path(manifest.end_segment), kWalBlockBytes, min_free_bytes);
    if (!created && index > 0 && is_resource_exhaustion(created.get_error())) break;
    CIDREL_RETURN_IF_ERROR(created);
  }
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return store_manifest(manifest);
}

Status SegmentStore::prefill_spare_segment(uint64_t min_free_bytes) const {
  return create_segment_file(get_spare_path(), get_segment_bytes(), min_free_bytes);
}

Status SegmentStore::add_spare_segment() {
  WalManifest manifest = manifest_;
  CIDREL_RETURN_IF_ERROR(
      file_system_.rename_file(get_spare_path(), get_segment_path(manifest.end_segment++)));
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return store_manifest(manifest);
}

Status SegmentStore::add_prefilled_segment() {
  CIDREL_RETURN_IF_ERROR(prefill_spare_segment(/*min_free_bytes=*/0));
  return add_spare_segment();
}

Result<uint64_t> SegmentStore::get_available_bytes() const {
  CIDREL_ASSIGN_OR_RETURN(const DiskSpace space, file_system_.get_space(directory_));
  return space.available_bytes;
}

Status SegmentStore::set_first_segment(uint64_t first_segment) {
  WalManifest manifest = manifest_;
  manifest.first_segment = first_segment;
  return store_manifest(manifest);
}

// Invalid or missing sectors could later be taken for a gap.
bool SegmentStore::is_reusable(const SealedSegment& segment) const {
  const auto file = file_system_.open_file(segment.path, OpenMode::kRead, Caching::kDirect);
  if (!file || segment.is_damaged) return false;
  const Result<uint64_t> size = (*file)->get_size();
  return size && *size == get_segment_bytes();
}

Status SegmentStore::recycle_segments(const std::vector<SealedSegment>& segments,
                                      uint64_t max_count) {
  WalManifest manifest = manifest_;
  for (const SealedSegment& segment : segments) {
    // Renaming fails if the directory cannot grow.
    if (manifest.end_segment - manifest.first_segment < max_count && is_reusable(segment) &&
        file_system_.rename_file(segment.path, get_segment_path(manifest.end_segment))) {
      CIDREL_PROBE("wal.segment_recycled");
      ++manifest.end_segment;
    } else {
      CIDREL_RETURN_IF_ERROR(file_system_.remove_file(segment.path));
    }
  }
  CIDREL_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  return store_manifest(manifest);
}

}  // namespace cidrel
