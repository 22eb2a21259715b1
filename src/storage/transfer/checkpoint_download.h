#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "storage/checkpoint/checkpoint_store.h"
#include "storage/checkpoint/transfer_options.h"
#include "storage/transfer/transfer_messages.h"

// The blocking steps of fetching a checkpoint. Files are collected in a staging directory, under
// names derived from their digests, so progress survives a restart and a change of the source.

namespace cidrel {

struct DownloadEnvironment {
  TransferOptions options;
  CheckpointStore& store;
  PeerRpcClient& peers;
  std::string staging_directory;  // On the store's file system. It need not exist.
  uint64_t lease_id = 0;          // Random per process start.
};

struct StagedFile {
  BlockFileDigest digest;
  std::string path;
};

// Copies one file from a source, and continues an earlier partial copy of it.
class FileDownload {
 public:
  // `environment` outlives this object.
  FileDownload(const DownloadEnvironment& environment, ReplicaIndex source, StagedFile target)
      : environment_(environment), source_(source), target_(std::move(target)) {}

  // Copies one chunk, or verifies the complete copy. Returns true once the file has its path and
  // its content is durable. After
  // an unanswered call the offset stays, and the next step repeats the chunk. `chunk`, if
  // set, is the result of fetch_chunk(get_offset()).
  Result<bool> download_step(std::optional<Bytes> chunk = std::nullopt);
  // Thread-safe.
  Result<Bytes> fetch_chunk(uint64_t offset) const;
  Status download_all();
  uint64_t get_offset() const { return offset_; }

 private:
  std::string get_partial_path() const;
  Status open_partial_file();
  Status copy_chunk(Result<Bytes> response);
  Status sync_or_discard();
  Status finish_file();

  const DownloadEnvironment& environment_;
  ReplicaIndex source_;
  StagedFile target_;
  std::unique_ptr<File> file_;
  uint64_t offset_ = 0;
  // Set while all content so far has passed it. Otherwise the complete copy is read again.
  std::optional<BlockStreamVerifier> verifier_;
  uint32_t unanswered_call_count_ = 0;
};

// Where each file of a source's manifest comes from.
struct DownloadPlan {
  ReplicaIndex source = 0;
  // The source's manifest with local names: those of equal files in the store, or new ones.
  CheckpointPin manifest;
  std::vector<std::pair<std::string, std::string>> renames;  // From staging to the store.
  std::vector<StagedFile> missing_files;
  std::vector<CheckpointFile> new_files;  // Those of `manifest` that the store did not have.
};

Result<Manifest> pin_remote_checkpoint(const DownloadEnvironment& environment, ReplicaIndex source,
                                       LogIndex minimum_index, bool requests_checkpoint);
// A failure is harmless, since the lease expires.
void release_remote_checkpoint(const DownloadEnvironment& environment, ReplicaIndex source);

// Reuses the files of the published or replaced checkpoint, apart from `damaged_names`, and the
// staged files. Removes the staged files that `manifest` lacks.
Result<DownloadPlan> plan_download(const DownloadEnvironment& environment, ReplicaIndex source,
                                   Manifest manifest, const std::set<std::string>& damaged_names);
// Durably moves the staged files, all complete, into the store. It does not publish the manifest.
Status install_download(const DownloadEnvironment& environment, const DownloadPlan& plan);
// Removes the staged files whose paths, when complete, are not in `kept_paths`.
Status remove_staged_files(const DownloadEnvironment& environment,
                           const std::set<std::string>& kept_paths = {});
StagedFile make_staged_file(const DownloadEnvironment& environment, const BlockFileDigest& digest,
                            size_t copy_index = 0);

// All of the above, without a rate limit. Fails with EAGAIN, and asks `source` for a checkpoint, if
// it has none at or after `minimum_index`. Returns the manifest, which is not published.
Result<CheckpointPin> download_checkpoint(const DownloadEnvironment& environment,
                                          ReplicaIndex source, LogIndex minimum_index);

}  // namespace cidrel
