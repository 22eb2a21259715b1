#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <span>
#include <vector>

#include "base/time.h"
#include "bench/options.h"
#include "bench/request.h"
#include "bench/zipf_distribution.h"

namespace cidrel::bench {

inline constexpr uint16_t kNoProxy = UINT16_MAX;
inline constexpr Duration kMaxRetryAge = 30s;

struct RoutedRequest {
  Request request;
  uint16_t avoided_proxy = kNoProxy;  // The proxy of an earlier attempt.
};

// One bit for each account, set once a credit to it has been sent. All workers share it.
using FundedBitmap = std::span<std::atomic<uint64_t>>;

// Draws the commands of one worker. The first command that would debit an account credits it
// instead, so that most commands succeed without a preload of every account.
class Workload {
 public:
  // `run_seed` is common to all workers and phases; `worker_seed` is unique.
  Workload(const WorkloadOptions& options, uint64_t run_seed, uint64_t worker_seed,
           FundedBitmap funded);

  RoutedRequest draw_request(MonotonicTime now);
  // Returns the credit with `index` below `preload_count`, which depends only on `run_seed`.
  Request get_preload_request(uint64_t index);

  // Makes a first attempt of a write available for retries and REQUEST.GET.
  void record_send(const Request& request, uint16_t proxy, MonotonicTime now);
  // Makes a successful hold available for a capture or a release.
  void record_reply(const Request& request, ByteView reply);

 private:
  struct OpenHold {
    Hash128 id;
    uint32_t amount = 0;
  };

  Request create_request(CommandKind kind, Random& random) const;
  uint32_t draw_size(Random& random) const;
  Request draw_ledger_write(MonotonicTime now);
  Request draw_back_office_request(MonotonicTime now);
  uint32_t draw_account();
  // Returns the merchant's account while it is below its share, otherwise kNoAccount.
  uint32_t choose_merchant();
  // Returns the earlier state.
  bool mark_funded(uint32_t account);

  WorkloadOptions options_;
  uint64_t run_seed_;
  Random random_;
  ZipfDistribution zipf_;
  FundedBitmap funded_;
  double merchant_deficit_ = 0;
  std::deque<OpenHold> open_holds_;
  std::vector<RoutedRequest> recent_writes_;
  std::multimap<MonotonicTime, Request> aged_retries_;  // By due time.
  uint64_t write_count_ = 0;
};

}  // namespace cidrel::bench
