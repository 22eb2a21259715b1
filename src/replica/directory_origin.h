#pragma once

#include <memory>
#include <optional>
#include <string>

#include "disk/file_system.h"
#include "protocol/tracker/replica_context.h"

namespace cidrel {

// Tells from this machine alone whether a data directory is the one that the replica last used. See
// journal/old-disks.md. There are three kinds of evidence:
//
// - A file in the directory records what a copy does not preserve: the FileOrigin of an empty file.
//   The manifest of the write-ahead log does the same for its segments. A relabel or `chown`
//   alters the change time as a copy into the existing files does, so that time is ignored if the
//   mark or a stop marker shows that the log is the newest.
// - Shared memory has the high-water mark, the newest durable sequence of the write-ahead log. It
//   exposes a rollback in place too, but ends with a reboot or an unmount. It never decreases: a
//   directory that was rolled back begins a new generation of sequences.
// - Shared memory also names the directory with which this replica last took part at this path.
class DirectoryOrigin {
 public:
  // Blocks. Call it before opening the write-ahead log, which erases the evidence of a copy.
  static Status check_wal_files(FileSystem& file_system, const std::string& directory);
  // Blocks. Returns the canonical path that the write-ahead log had at the previous start, unless
  // the directory may be a copy. Call it after check_wal_files().
  static std::optional<std::string> find_previous_wal_path(FileSystem& file_system,
                                                           const std::string& directory);
  // Blocks, and changes nothing. Returns whether the write-ahead log is known to have reached
  // beyond `last_sequence`, its present end.
  static bool is_rolled_back(FileSystem& file_system, const std::string& directory,
                             WalSequence last_sequence);
  // Blocks. `last_sequence` is that of the write-ahead log, which has just been opened. The trust
  // is recorded, and holds for later starts until the log has another record: a replica appends
  // none before it has acted on it. `boot_nonce` is random. `restored` is what the log held.
  static Result<DirectoryOrigin> open(FileSystem& file_system, const std::string& directory,
                                      std::string_view instance_name, WalSequence last_sequence,
                                      const RestoredReplica& restored, uint64_t boot_nonce);

  DiskTrust get_trust() const { return trust_; }
  // Whether no mark was found at the start, as after a reboot.
  bool was_mark_missing() const { return was_mark_missing_; }
  // For PeerTokens. It is empty if the machine has no usable shared memory.
  std::span<uint64_t> get_shared_tokens() const;
  // Call it before any message that depends on `durable_sequence` leaves. After a rollback, the
  // mark keeps describing the lost disk until `is_participating`. It blocks once to record the end
  // of the trust, if the log is shorter than one that the trust applied to.
  void set_high_water_mark(WalSequence durable_sequence, bool is_participating);
  // Blocks. Call it once the write-ahead log is closed.
  void record_clean_stop(WalSequence last_sequence);

 private:
  // Replaces `identity.origin` once the replica participates with a record after
  // `classified_sequence`.
  struct PendingRecord {
    FileSystem* file_system;
    std::string path;
    Bytes content;
    WalSequence classified_sequence;
  };

  void claim_path();

  FileSystem* file_system_ = nullptr;  // Null if it cannot identify the inode of a stop marker.
  std::string directory_;
  DiskTrust trust_ = DiskTrust::kOriginal;
  bool was_mark_missing_ = false;
  uint64_t generation_ = 0;
  std::unique_ptr<SharedMemory> mark_;
  uint64_t mark_id_ = 0;
  std::unique_ptr<SharedMemory> path_owner_;
  std::optional<PendingRecord> pending_record_;
};

}  // namespace cidrel
