#include "storage/transfer/checkpoint_download.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/replica_names.h"

namespace cidrel {
namespace {

constexpr std::string_view kPartialSuffix = ".partial";

bool is_staged(FileSystem& file_system, const StagedFile& file) {
  const auto reader = BlockFileReader::open(file_system, file.path, {});
  return reader && reader->get_digest() == file.digest;
}

}  // namespace

std::string FileDownload::get_partial_path() const {
  return target_.path + std::string(kPartialSuffix);
}

Status FileDownload::open_partial_file() {
  FileSystem& file_system = environment_.store.get_file_system();
  auto file = file_system.open_file(get_partial_path(), OpenMode::kUpdate, Caching::kDirect);
  if (!file && file.get_error().error_number == ENOENT) {
    CIDREL_RETURN_IF_ERROR(file_system.create_directories(environment_.staging_directory));
    file = file_system.open_file(get_partial_path(), OpenMode::kCreate, Caching::kDirect);
  }
  CIDREL_ASSIGN_OR_RETURN(file_, std::move(file));
  CIDREL_ASSIGN_OR_RETURN(const uint64_t size, file_->get_size());
  // A byte after a multiple of the interval is written only once the bytes before it are durable.
  const uint64_t interval = environment_.options.sync_interval_bytes;
  offset_ = (std::max<uint64_t>(std::min(size, target_.digest.size), 1) - 1) / interval * interval;
  if (offset_ > 0) {
    CIDREL_PROBE("transfer.file_resumed");
  } else {
    verifier_.emplace(target_.digest);
  }
  return {};
}

Result<Bytes> FileDownload::fetch_chunk(uint64_t offset) const {
  const auto size = static_cast<uint32_t>(
      std::min<uint64_t>(environment_.options.chunk_bytes, target_.digest.size - offset));
  Result<Bytes> chunk = call_checkpoint_source(
      environment_.peers, source_,
      ReadCheckpointFileRequest{environment_.lease_id, target_.digest, offset, size});
  if (!chunk || chunk->size() == size) return chunk;
  return make_system_error(EBADMSG, "{} sent {} bytes, expected {}", describe_replica(source_),
                           chunk->size(), size);
}

Status FileDownload::copy_chunk(Result<Bytes> response) {
  if (!response && is_unanswered_call(response.get_error()) &&
      ++unanswered_call_count_ < kMaxUnansweredCalls) {
    CIDREL_PROBE("transfer.chunk_repeated");
    return {};
  }
  unanswered_call_count_ = 0;
  CIDREL_ASSIGN_OR_RETURN(const Bytes chunk, std::move(response));
  const size_t size = chunk.size();
  if (verifier_ && !verifier_->append(chunk)) verifier_.reset();
  // Small writes let the write-ahead log's writes in between.
  const AlignedBuffer buffer(std::min<size_t>(size, kChunkBytes));
  for (size_t offset = 0; offset < size; offset += buffer.get_bytes().size()) {
    const size_t piece_bytes =
        chunk.copy(buffer.get_bytes().data(), buffer.get_bytes().size(), offset);
    const std::span<char> padded = buffer.get_bytes().first(round_up(piece_bytes, kIoAlignment));
    std::ranges::fill(padded.subspan(piece_bytes), 0);
    CIDREL_RETURN_IF_ERROR(file_->write_at(offset_ + offset, view_bytes(padded)));
  }
  offset_ += size;
  if (offset_ % environment_.options.sync_interval_bytes != 0) return {};
  CIDREL_RETURN_IF_ERROR(sync_or_discard());
  return environment_.store.get_file_system().sync_directory(environment_.staging_directory);
}

Status FileDownload::sync_or_discard() {
  Status status = file_->sync();
  // A later sync would prove nothing about this content.
  if (!status) std::ignore = environment_.store.get_file_system().remove_file(get_partial_path());
  return status;
}

Status FileDownload::finish_file() {
  FileSystem& file_system = environment_.store.get_file_system();
  CIDREL_RETURN_IF_ERROR(file_->resize(target_.digest.size));
  CIDREL_RETURN_IF_ERROR(sync_or_discard());
  const Result<BlockFileDigest> digest =
      verifier_ ? target_.digest : verify_block_file(file_system, get_partial_path());
  if (digest && *digest == target_.digest) {
    return file_system.rename_file(get_partial_path(), target_.path);
  }
  if (!digest && digest.get_error().error_number == ECANCELED) return digest.get_error();
  CIDREL_PROBE("transfer.damaged_copy");
  std::ignore =
      call_checkpoint_source(environment_.peers, source_, ReportDamageRequest{target_.digest});
  CIDREL_RETURN_IF_ERROR(remove_file_gradually(file_system, get_partial_path()));
  return make_system_error(EBADMSG, "the copy from {} is invalid ({})", describe_replica(source_),
                           digest ? "another checksum" : digest.get_error().message);
}

Result<bool> FileDownload::download_step(std::optional<Bytes> chunk) {
  if (file_ == nullptr) CIDREL_RETURN_IF_ERROR(open_partial_file());
  if (offset_ < target_.digest.size) {
    CIDREL_RETURN_IF_ERROR(copy_chunk(chunk ? *std::move(chunk) : fetch_chunk(offset_)));
  }
  if (offset_ < target_.digest.size) return false;
  CIDREL_RETURN_IF_ERROR(finish_file());
  return true;
}

Status FileDownload::download_all() {
  while (true) {
    CIDREL_ASSIGN_OR_RETURN(const bool is_complete, download_step());
    if (is_complete) return {};
  }
}

Result<Manifest> pin_remote_checkpoint(const DownloadEnvironment& environment, ReplicaIndex source,
                                       LogIndex minimum_index, bool requests_checkpoint) {
  CIDREL_ASSIGN_OR_RETURN(
      const Bytes encoded,
      call_checkpoint_source(
          environment.peers, source,
          PinCheckpointRequest{environment.lease_id, minimum_index, requests_checkpoint}));
  return decode_manifest(encoded);
}

void release_remote_checkpoint(const DownloadEnvironment& environment, ReplicaIndex source) {
  std::ignore = call_checkpoint_source(environment.peers, source,
                                       ReleaseCheckpointRequest{environment.lease_id});
}

StagedFile make_staged_file(const DownloadEnvironment& environment, const BlockFileDigest& digest,
                            size_t copy_index) {
  return {digest,
          join_path(environment.staging_directory,
                    fmt::format("{:016x}-{}-{}", digest.checksum, digest.size, copy_index))};
}

Status remove_staged_files(const DownloadEnvironment& environment,
                           const std::set<std::string>& kept_paths) {
  FileSystem& file_system = environment.store.get_file_system();
  const auto names = file_system.list_directory(environment.staging_directory);
  if (!names) return names.get_error().error_number == ENOENT ? Status() : names.get_error();
  for (const std::string& name : *names) {
    const std::string complete_name = name.substr(0, name.find(kPartialSuffix));
    if (kept_paths.contains(join_path(environment.staging_directory, complete_name))) continue;
    CIDREL_RETURN_IF_ERROR(
        remove_file_gradually(file_system, join_path(environment.staging_directory, name)));
  }
  return {};
}

Result<DownloadPlan> plan_download(const DownloadEnvironment& environment, ReplicaIndex source,
                                   Manifest manifest, const std::set<std::string>& damaged_names) {
  CheckpointStore& store = environment.store;
  CheckpointPin previous = store.pin_published();
  if (!previous) previous = store.pin_replaced();
  std::vector<CheckpointFile> reusable_files;
  if (previous) reusable_files = previous->list_files();
  std::erase_if(reusable_files,
                [&](const auto& file) { return damaged_names.contains(file.name); });

  DownloadPlan plan{source};
  std::set<std::string> staged_paths;
  const auto plan_file = [&](CheckpointFile& file, std::string_view name_prefix) {
    if (const auto local = std::ranges::find(reusable_files, file.digest, &CheckpointFile::digest);
        local != reusable_files.end()) {
      CIDREL_PROBE("transfer.local_file_reused");
      file.name = local->name;
      reusable_files.erase(local);
      return;
    }
    // A manifest may name equal files, each of which is later retired by itself.
    StagedFile staged = make_staged_file(environment, file.digest);
    for (size_t copy_index = 1; !staged_paths.insert(staged.path).second; ++copy_index) {
      staged = make_staged_file(environment, file.digest, copy_index);
    }
    file.name = store.generate_file_name(name_prefix);
    plan.new_files.push_back(file);
    plan.renames.emplace_back(staged.path, store.get_path(file.name));
    if (!is_staged(store.get_file_system(), staged)) plan.missing_files.push_back(staged);
  };
  for (CheckpointFile& file : manifest.state_files) plan_file(file, "state");
  for (CheckpointFile& file : manifest.dedup_files) plan_file(file, "dedup");
  plan.manifest = store.pin_manifest(std::move(manifest));
  CIDREL_RETURN_IF_ERROR(remove_staged_files(environment, staged_paths));
  return plan;
}

Status install_download(const DownloadEnvironment& environment, const DownloadPlan& plan) {
  if (plan.renames.empty()) return {};
  FileSystem& file_system = environment.store.get_file_system();
  for (const auto& [staged_path, path] : plan.renames) {
    CIDREL_RETURN_IF_ERROR(file_system.rename_file(staged_path, path));
  }
  // A staged name that outlived a power loss would be a second link to a file in the store.
  CIDREL_RETURN_IF_ERROR(file_system.sync_directory(environment.staging_directory));
  return file_system.sync_directory(environment.store.get_directory());
}

Result<CheckpointPin> download_checkpoint(const DownloadEnvironment& environment,
                                          ReplicaIndex source, LogIndex minimum_index) {
  CIDREL_ASSIGN_OR_RETURN(Manifest manifest,
                          pin_remote_checkpoint(environment, source, minimum_index, true));
  CIDREL_ASSIGN_OR_RETURN(const DownloadPlan plan,
                          plan_download(environment, source, std::move(manifest), {}));
  for (const StagedFile& file : plan.missing_files) {
    CIDREL_RETURN_IF_ERROR(FileDownload(environment, source, file).download_all());
  }
  release_remote_checkpoint(environment, source);
  CIDREL_RETURN_IF_ERROR(install_download(environment, plan));
  return plan.manifest;
}

}  // namespace cidrel
