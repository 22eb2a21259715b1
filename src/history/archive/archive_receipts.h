#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "base/peer_order.h"
#include "history/archive/history_archive.h"

namespace cidrel {

// A cluster downloads an object twice: after its upload, and just before its entries are trimmed.
enum class ReceiptKind : uint8_t { kUpload, kTrim };

struct ReceiptSubject {
  uint64_t archive_id = 0;  // A checksum of the archive's location and the log's ID.
  ReceiptKind kind = ReceiptKind::kUpload;
  PositionRange range;  // In one object.
  CIDREL_FIELDS(archive_id, kind, range)

  bool contains(const ReceiptSubject& other) const {
    return archive_id == other.archive_id && kind == other.kind &&
           range.first <= other.range.first && other.range.last <= range.last;
  }
};

// States that a replica has recently downloaded the entries of `subject`, and found them intact.
struct ArchiveReceipt {
  ReceiptSubject subject;
  Hash128 trailer_hash;
  Hash128 request_hash;  // See ObjectComparison for both.
  CIDREL_FIELDS(subject, trailer_hash, request_hash)
};

// Exchanges receipts with the peers, so that one replica downloads an object for all. Receipts are
// kept in memory: without one, a replica downloads the object itself. Thread-safe.
class ReceiptExchange {
 public:
  // While it exists, the peers wait for this replica's receipt, up to a timeout.
  struct Claim {
    ReceiptSubject subject;
    std::atomic<uint32_t> rank;  // The lowest one downloads. It is 0 once the download begins.
  };

  ReceiptExchange(PeerRpcClient& client, PeerList peers, const HistoryOptions& options,
                  std::function<MonotonicTime()> read_time);

  std::shared_ptr<Claim> claim_subject(const ReceiptSubject& subject);
  // Blocks. Returns a peer's receipt that contains the subject, or nothing if the caller must
  // download. An old receipt justifies a trim only while a peer with a lower index stores the
  // entries, so the last copy goes only after a recent download.
  std::optional<ArchiveReceipt> fetch_receipt(Claim& claim, TaskRunner& runner);
  void add_receipt(const ArchiveReceipt& receipt);
  void register_methods(RpcRegistry& registry);

 private:
  struct Answer {
    std::optional<ArchiveReceipt> receipt;
    uint32_t claim_rank = UINT32_MAX;
    CIDREL_FIELDS(receipt, claim_rank)
  };
  struct IssuedReceipt {
    ArchiveReceipt receipt;
    MonotonicTime issue_time;
  };

  bool is_stored_by_lower_peer(PositionRange range);
  bool has_recent_timeout(ReplicaIndex peer) const;
  void record_failure(ReplicaIndex peer, const Error& error);
  Answer query_peer(ReplicaIndex peer, std::string_view method, const ReceiptSubject& subject);
  Answer build_answer(const ReceiptSubject& subject, Duration max_age) const;

  PeerRpcClient& client_;
  const PeerList peers_;
  const Duration retry_interval_;
  const Duration max_recent_age_;
  const Duration receipt_lifetime_;
  const std::function<MonotonicTime()> read_time_;
  mutable std::mutex mutex_;
  std::deque<IssuedReceipt> receipts_;  // Oldest first.
  std::vector<std::weak_ptr<const Claim>> claims_;
  std::map<ReplicaIndex, MonotonicTime> retry_times_;  // Of the peers that have timed out.
};

}  // namespace cidrel
