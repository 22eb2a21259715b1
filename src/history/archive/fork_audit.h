#pragma once

#include <atomic>
#include <mutex>

#include "history/archive/history_archive.h"
#include "history/segment/segment_catalog.h"

namespace cidrel {

// Release 0.2.0 guessed a fork's parent, and its objects have no hashes. This compares the entries
// that such forks lead to with the replica's state: their sum with the request hash, or if an entry
// is unavailable, the newest ones with their deduplication records. If they differ, it looks for
// the archived log that matches. It stores the result in the archive, for every reader. Without
// a result, the entries stay unproven.
class ForkAudit {
 public:
  // `local_source` is thread-safe, supplies request hashes, and never reads the archive.
  // `find_write_hash` may be empty. A sum's progress is stored after each `progress_bytes`.
  ForkAudit(HistoryArchive& archive, const SegmentCatalog& catalog, HistorySource local_source,
            LogIdentitySource get_log_identity, WriteHashSource find_write_hash,
            uint64_t progress_bytes)
      : archive_(archive),
        catalog_(catalog),
        local_source_(std::move(local_source)),
        get_log_identity_(std::move(get_log_identity)),
        find_write_hash_(std::move(find_write_hash)),
        progress_bytes_(progress_bytes) {}

  // These three are thread-safe.
  void request_audit() { is_requested_ = true; }
  bool is_requested() const { return is_requested_; }
  // Fails, and requests an audit, if a lookup of `position` through `forks` needs one first.
  Status check_position(const ArchiveForks& forks, Position position);

  // Blocks. The request remains unless the audit completes.
  Status run_audit(TaskRunner& runner);

 private:
  enum class Comparison { kEqual, kDifferent, kUnavailable };
  struct Subject {
    uint64_t log_id = 0;
    Position last_position;  // The last unaudited position.
    std::optional<Hash128> request_hash;
  };

  Status audit_log(uint64_t log_id, TaskRunner& runner);
  // Returns the log whose entries equal the subject's, if there is one.
  Result<std::optional<uint64_t>> find_parent(const Subject& subject, const ArchiveForks& forks,
                                              bool needs_all_entries, TaskRunner& runner) const;
  Result<Comparison> compare_entries(const Subject& subject, const ArchiveForks& forks,
                                     bool needs_all_entries, TaskRunner& runner) const;
  // Compares the sum of the entries through `subject.last_position` with its request hash. It
  // resumes an interrupted call with the same `listing_id`.
  Result<Comparison> compare_sum(const Subject& subject, const HistorySource& source,
                                 uint64_t listing_id, TaskRunner& runner) const;
  // Subtracts the entries after `subject.last_position` from the next stored request hash.
  Result<Hash128> compute_request_hash(const Subject& subject, const ArchiveForks& forks,
                                       TaskRunner& runner) const;
  // Fails if the replica stops, or leaves the subject's log.
  Status check_cancellation(const Subject& subject, TaskRunner& runner) const;
  Result<Hash128> sum_page(Position first_position, const HistoryPage& page) const;
  bool is_inconclusive(uint64_t log_id, Position position) const;
  Status write_result(TaskRunner& runner);

  HistoryArchive& archive_;
  const SegmentCatalog& catalog_;
  const HistorySource local_source_;
  const LogIdentitySource get_log_identity_;
  const WriteHashSource find_write_hash_;
  const uint64_t progress_bytes_;
  std::atomic<bool> is_requested_ = false;
  mutable std::mutex mutex_;
  Subject inconclusive_;  // The last audit that had nothing to compare.
  // These two are used by run_audit() only.
  bool awaits_run_repair_ = false;  // A damaged run has hidden the records from that audit.
  std::optional<ArchiveFork> unwritten_result_;
};

}  // namespace cidrel
