#include "history/archive/archive_receipts.h"

#include <algorithm>
#include <ranges>

namespace cidrel {
namespace {

constexpr std::string_view kReceiptMethod = "history.receipt";
constexpr size_t kMaxReceiptCount = 1 << 16;
// With the default `retry_interval`: a query every 20 ms, for 5 s, and none for 30 s after a
// timeout.
constexpr int kQueriesPerRetryInterval = 25;
constexpr int kMaxQueryCount = 10 * kQueriesPerRetryInterval;
constexpr int kRetryIntervalsAfterTimeout = 60;

// The replicas' logs differ in padding, so they reach a large limit minutes apart. At 50 MB/s, this
// is an eighth of the time for which they retain an entry.
Duration choose_receipt_lifetime(const HistoryOptions& options) {
  return 10 * options.retry_interval +
         std::chrono::seconds(std::min<uint64_t>(options.retention_bytes / 400'000'000, 3600));
}

}  // namespace

ReceiptExchange::ReceiptExchange(PeerRpcClient& client, PeerList peers,
                                 const HistoryOptions& options,
                                 std::function<MonotonicTime()> read_time)
    : client_(client),
      peers_(std::move(peers)),
      retry_interval_(options.retry_interval),
      receipt_lifetime_(choose_receipt_lifetime(options)),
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
  for (int count = 0; count < kMaxQueryCount; ++count) {
    uint32_t lowest_rank = rank;
    for (const ReplicaIndex peer : peers_.list_peers()) {
      const Answer answer = query_peer(peer, claim.subject);
      if (answer.receipt && answer.receipt->subject.contains(claim.subject)) return answer.receipt;
      lowest_rank = std::min(lowest_rank, answer.claim_rank);
    }
    if (lowest_rank == rank || !runner.pause_for(retry_interval_ / kQueriesPerRetryInterval)) break;
  }
  claim.rank = 0;
  return std::nullopt;
}

ReceiptExchange::Answer ReceiptExchange::query_peer(ReplicaIndex peer,
                                                    const ReceiptSubject& subject) {
  if (const std::scoped_lock lock(mutex_); read_time_() < retry_times_[peer]) return {};
  const Result<Bytes> reply = client_.call(peer, kReceiptMethod, encode_values(subject));
  if (reply) return decode_value<Answer>(*reply).value_or(Answer());
  if (reply.get_error().error_number == ETIMEDOUT) {
    const std::scoped_lock lock(mutex_);
    retry_times_[peer] = read_time_() + kRetryIntervalsAfterTimeout * retry_interval_;
  }
  return {};
}

void ReceiptExchange::add_receipt(const ArchiveReceipt& receipt) {
  const MonotonicTime now = read_time_();
  const std::scoped_lock lock(mutex_);
  receipts_.push_back({receipt, now + receipt_lifetime_});
  while (receipts_.size() > kMaxReceiptCount || receipts_.front().expiry_time < now)
    receipts_.pop_front();
}

ReceiptExchange::Answer ReceiptExchange::build_answer(const ReceiptSubject& subject) const {
  const MonotonicTime now = read_time_();
  const std::scoped_lock lock(mutex_);
  for (const auto& [receipt, expiry_time] : receipts_ | std::views::reverse) {
    if (now < expiry_time && receipt.subject.contains(subject)) return {receipt};
  }
  Answer answer;
  for (const auto& weak_claim : claims_) {
    if (const auto claim = weak_claim.lock(); claim && claim->subject.contains(subject))
      answer.claim_rank = std::min(answer.claim_rank, claim->rank.load());
  }
  return answer;
}

void ReceiptExchange::register_methods(RpcRegistry& registry) {
  registry.register_method(kReceiptMethod, [this](ByteView request) -> Result<Bytes> {
    const auto subject = decode_value<ReceiptSubject>(request);
    if (!subject) return make_error("malformed {} request", kReceiptMethod);
    return encode_values(build_answer(*subject));
  });
}

}  // namespace cidrel
