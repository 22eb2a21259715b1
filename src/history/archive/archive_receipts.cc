#include "history/archive/archive_receipts.h"

#include <algorithm>
#include <ranges>

namespace cidrel {
namespace {

constexpr std::string_view kReceiptMethod = "history.receipt";
constexpr std::string_view kRecentReceiptMethod = "history.recent_receipt";
constexpr size_t kMaxReceiptCount = 1 << 16;
// With the default `retry_interval`: a query every 20 ms, for 5 s, and none for 30 s after a
// timeout.
constexpr int kQueriesPerRetryInterval = 25;
constexpr int kMaxQueryCount = 10 * kQueriesPerRetryInterval;
constexpr int kRetryIntervalsAfterTimeout = 60;

// The replicas' logs differ in padding, so they reach a large limit minutes apart. At 50 MB/s, this
// is an eighth of the time for which they retain an entry.
Duration choose_lifetime_extension(const HistoryOptions& options) {
  return std::chrono::seconds(std::min<uint64_t>(options.retention_bytes / 400'000'000, 3600));
}

}  // namespace

ReceiptExchange::ReceiptExchange(PeerRpcClient& client, PeerList peers,
                                 const HistoryOptions& options,
                                 std::function<MonotonicTime()> read_time)
    : client_(client),
      peers_(std::move(peers)),
      retry_interval_(options.retry_interval),
      max_recent_age_(10 * options.retry_interval),
      receipt_lifetime_(max_recent_age_ + choose_lifetime_extension(options)),
      read_time_(std::move(read_time)) {}

std::shared_ptr<ReceiptExchange::Claim> ReceiptExchange::claim_subject(
    const ReceiptSubject& subject) {
  auto claim = std::make_shared<Claim>(subject, 0);
  const std::scoped_lock lock(mutex_);
  std::erase_if(claims_, [](const auto& other) { return other.expired(); });
  claims_.push_back(claim);
  return claim;
}

std::optional<ArchiveReceipt> ReceiptExchange::fetch_receipt(Claim& claim, TaskRunner& runner) {
  // Replica 0 uploads, so it is the last to verify.
  const uint32_t rank = UINT32_MAX - 1 - peers_.get_own_index();
  claim.rank = rank;
  const bool accepts_old_receipt = claim.subject.kind != ReceiptKind::kTrim ||
                                   receipt_lifetime_ == max_recent_age_ ||
                                   is_stored_by_lower_peer(claim.subject.range);
  const std::string_view method = accepts_old_receipt ? kReceiptMethod : kRecentReceiptMethod;
  for (int count = 0; count < kMaxQueryCount; ++count) {
    uint32_t lowest_rank = rank;
    for (const ReplicaIndex peer : peers_.list_peers()) {
      const Answer answer = query_peer(peer, method, claim.subject);
      if (answer.receipt && answer.receipt->subject.contains(claim.subject)) return answer.receipt;
      lowest_rank = std::min(lowest_rank, answer.claim_rank);
    }
    if (lowest_rank == rank || !runner.pause_for(retry_interval_ / kQueriesPerRetryInterval)) break;
  }
  claim.rank = 0;
  return std::nullopt;
}

// Without the order, two replicas could each rely on the other's copy.
bool ReceiptExchange::is_stored_by_lower_peer(PositionRange range) {
  return std::ranges::any_of(peers_.list_peers(), [&](ReplicaIndex peer) {
    if (peer > peers_.get_own_index() || has_recent_timeout(peer)) return false;
    const Result<HistoryPage> page = read_history_from_replica(
        client_, peer, {.from = range.first, .max_count = 1, .is_archive_allowed = false});
    if (!page) record_failure(peer, page.get_error());
    return page && page->entry_count > 0;
  });
}

bool ReceiptExchange::has_recent_timeout(ReplicaIndex peer) const {
  const std::scoped_lock lock(mutex_);
  const auto retry_time = retry_times_.find(peer);
  return retry_time != retry_times_.end() && read_time_() < retry_time->second;
}

void ReceiptExchange::record_failure(ReplicaIndex peer, const Error& error) {
  if (error.error_number != ETIMEDOUT) return;
  const std::scoped_lock lock(mutex_);
  retry_times_[peer] = read_time_() + kRetryIntervalsAfterTimeout * retry_interval_;
}

ReceiptExchange::Answer ReceiptExchange::query_peer(ReplicaIndex peer, std::string_view method,
                                                    const ReceiptSubject& subject) {
  if (has_recent_timeout(peer)) return {};
  const Result<Bytes> reply = client_.call(peer, method, encode_values(subject));
  if (reply) return decode_value<Answer>(*reply).value_or(Answer());
  record_failure(peer, reply.get_error());
  return {};
}

void ReceiptExchange::add_receipt(const ArchiveReceipt& receipt) {
  const MonotonicTime now = read_time_();
  const std::scoped_lock lock(mutex_);
  receipts_.push_back({receipt, now});
  while (receipts_.size() > kMaxReceiptCount ||
         receipts_.front().issue_time + receipt_lifetime_ < now)
    receipts_.pop_front();
}

ReceiptExchange::Answer ReceiptExchange::build_answer(const ReceiptSubject& subject,
                                                      Duration max_age) const {
  const MonotonicTime now = read_time_();
  const std::scoped_lock lock(mutex_);
  for (const auto& [receipt, issue_time] : receipts_ | std::views::reverse) {
    if (now < issue_time + max_age && receipt.subject.contains(subject)) return {receipt};
  }
  Answer answer;
  for (const auto& weak_claim : claims_) {
    if (const auto claim = weak_claim.lock(); claim && claim->subject.contains(subject))
      answer.claim_rank = std::min(answer.claim_rank, claim->rank.load());
  }
  return answer;
}

void ReceiptExchange::register_methods(RpcRegistry& registry) {
  const auto register_method = [&](std::string_view method, Duration max_age) {
    registry.register_method(method, [=, this](ByteView request) -> Result<Bytes> {
      const auto subject = decode_value<ReceiptSubject>(request);
      if (!subject) return make_error("malformed {} request", method);
      return encode_values(build_answer(*subject, max_age));
    });
  };
  register_method(kReceiptMethod, receipt_lifetime_);
  register_method(kRecentReceiptMethod, max_recent_age_);
}

}  // namespace cidrel
