#include "bench/workload.h"

namespace cidrel::bench {
namespace {

constexpr uint32_t kMaxAmount = 10'000;
constexpr uint32_t kFundingAmount = 1'000'000'000;
constexpr size_t kRecentWriteCount = 4096;
// A hold stays open for at least this many later holds.
constexpr size_t kMinOpenHolds = 256;

CommandKind draw_write_kind(Random& random) {
  const uint64_t percentile = random.draw_below(100);
  if (percentile < 24) return CommandKind::kHold;
  if (percentile < 44) return CommandKind::kCapture;
  if (percentile < 49) return CommandKind::kRelease;
  if (percentile < 64) return CommandKind::kDebit;
  return percentile < 69 ? CommandKind::kCredit : CommandKind::kTransfer;
}

// The tick of a hold that opens at `now`: a week later, in seconds.
uint32_t compute_expiry_tick(MonotonicTime now) { return (now.time_since_epoch() + 7 * 24h) / 1s; }

}  // namespace

Workload::Workload(const WorkloadOptions& options, uint64_t run_seed, uint64_t worker_seed,
                   FundedBitmap funded)
    : options_(options),
      run_seed_(run_seed),
      random_(worker_seed),
      zipf_(options.account_count, options.zipf_exponent),
      funded_(funded) {
  recent_writes_.reserve(kRecentWriteCount);
}

RoutedRequest Workload::draw_request(MonotonicTime now) {
  // It avoids no proxy, so that it stays inside the caller's pipeline.
  if (!aged_retries_.empty() && aged_retries_.begin()->first <= now)
    return {aged_retries_.extract(aged_retries_.begin()).mapped()};
  merchant_deficit_ += options_.merchant_share;
  double point = random_.draw_fraction();
  const auto is_drawn = [&point](double share) { return (point -= share) < 0; };
  if (is_drawn(options_.balance_share)) {
    Request request = create_request(CommandKind::kBalance, random_);
    request.account = draw_account();
    request.request_class = RequestClass::kRead;
    return {request};
  }
  if (is_drawn(options_.append_share)) return {create_request(CommandKind::kAppend, random_)};
  if (is_drawn(options_.back_office_share)) return {draw_back_office_request(now)};
  if (is_drawn(options_.oldest_retry_share)) {
    Request request = get_preload_request(random_.draw_below(options_.preload_count));
    request.request_class = RequestClass::kOldestRetry;
    return {request};
  }
  const bool is_retry = is_drawn(options_.retry_share);
  if ((is_retry || is_drawn(options_.request_get_share)) && !recent_writes_.empty()) {
    RoutedRequest routed = recent_writes_[random_.draw_below(recent_writes_.size())];
    routed.request.request_class = is_retry ? RequestClass::kRetry : RequestClass::kRead;
    if (!is_retry) routed.request.kind = CommandKind::kGetRequest;
    return routed;
  }
  return {draw_ledger_write(now)};
}

Request Workload::get_preload_request(uint64_t index) {
  Random random(
      compute_checksum({reinterpret_cast<const char*>(&index), sizeof(index)}, run_seed_));
  Request request = create_request(CommandKind::kCredit, random);
  request.account = index % options_.account_count;
  request.amount = kFundingAmount;
  request.padded_size = 0;
  mark_funded(request.account);
  return request;
}

void Workload::record_send(const Request& request, uint16_t proxy, MonotonicTime now) {
  if (request.request_class != RequestClass::kWrite) return;
  if (recent_writes_.size() < kRecentWriteCount) recent_writes_.emplace_back();
  recent_writes_[write_count_++ % kRecentWriteCount] = {request, proxy};
  if (random_.draw_fraction() < options_.aged_retry_share) {
    const MonotonicTime due_time = now + Duration(random_.draw_below(kMaxRetryAge.count()));
    aged_retries_.emplace(due_time, request)->second.request_class = RequestClass::kAgedRetry;
  }
}

void Workload::record_reply(const Request& request, ByteView reply) {
  const bool opens_hold = request.kind == CommandKind::kHold ||
                          (request.kind == CommandKind::kTransaction && request.tick != 0);
  if (opens_hold && request.request_class == RequestClass::kWrite &&
      reply.find("\nok\r") != ByteView::npos) {
    open_holds_.push_back({request.id, request.amount});
  }
}

Request Workload::create_request(CommandKind kind, Random& random) const {
  return {.id = {random.draw_bits(), random.draw_bits()},
          .amount = static_cast<uint32_t>(1 + random.draw_below(kMaxAmount)),
          .padded_size = draw_size(random),
          .run_tag = static_cast<uint32_t>(Random(run_seed_).draw_bits()),
          .kind = kind,
          .has_binary_padding = options_.has_binary_payloads};
}

uint32_t Workload::draw_size(Random& random) const {
  if (options_.max_command_bytes == 0) return options_.command_bytes;
  const auto min_size = static_cast<double>(std::max<uint64_t>(options_.command_bytes, 1));
  const double ratio = static_cast<double>(options_.max_command_bytes) / min_size;
  return std::lround(min_size * std::pow(ratio, random.draw_fraction()));
}

Request Workload::draw_ledger_write(MonotonicTime now) {
  Request request = create_request(draw_write_kind(random_), random_);
  if (request.kind == CommandKind::kCapture || request.kind == CommandKind::kRelease) {
    if (open_holds_.size() > kMinOpenHolds) {
      const OpenHold hold = open_holds_.front();
      open_holds_.pop_front();
      request.hold_id = hold.id;
      // Half of the captures are partial.
      request.amount = std::min(request.amount, hold.amount);
      if (request.kind == CommandKind::kCapture) request.destination = choose_merchant();
      if (request.kind == CommandKind::kCapture && options_.charges_fees) {
        request.kind = CommandKind::kTransaction;
        request.destination = options_.account_count;
      }
      return request;
    }
    request.kind = CommandKind::kHold;
  }
  request.account = draw_account();
  if (!mark_funded(request.account)) {
    request.kind = CommandKind::kCredit;
    request.amount = kFundingAmount;
  } else if (request.kind == CommandKind::kHold && options_.uses_authorizations) {
    request.kind = CommandKind::kTransaction;
    request.tick = compute_expiry_tick(now);
  } else if (request.kind == CommandKind::kTransfer) {
    request.destination = choose_merchant();
    if (request.destination == kNoAccount) request.destination = draw_account();
    if (request.destination == request.account) ++request.destination;
  }
  return request;
}

Request Workload::draw_back_office_request(MonotonicTime now) {
  using enum CommandKind;
  Request request = create_request(
      random_.draw_choice({kTransaction, kTransaction, kSetAccount, kDebit, kExpire, kGetAccount,
                           kBalances, kGetCounter, kDueHolds, kLogInfo, kGetRequest}),
      random_);
  request.tick = compute_expiry_tick(now);
  if (!is_write(request.kind)) request.request_class = RequestClass::kRead;
  if (request.kind == kGetRequest) {
    request.tick = UINT32_MAX;  // No ID after this position has expired.
  } else if (request.kind != kExpire) {
    request.account = draw_account();
    if (request.kind == kBalances) request.destination = draw_account();
  } else if (!open_holds_.empty()) {
    request.hold_id = open_holds_[random_.draw_below(open_holds_.size())].id;
  }
  return request;
}

uint32_t Workload::draw_account() { return zipf_.draw_rank(random_); }

uint32_t Workload::choose_merchant() {
  if (merchant_deficit_ < 1) return kNoAccount;
  merchant_deficit_ -= 1;
  return options_.account_count;
}

bool Workload::mark_funded(uint32_t account) {
  std::atomic<uint64_t>& word = funded_[account / 64];
  const uint64_t bit = uint64_t{1} << (account % 64);
  // The load keeps the cache lines of hot accounts shared between the workers.
  return (word.load(std::memory_order_relaxed) & bit) != 0 ||
         (word.fetch_or(bit, std::memory_order_relaxed) & bit) != 0;
}

}  // namespace cidrel::bench
