#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/metrics.h"
#include "storage/checkpoint/checkpoint_store.h"
#include "storage/checkpoint/transfer_options.h"
#include "storage/transfer/transfer_messages.h"

namespace cidrel {

// Serves the calls of transfer_messages.h. The public functions are not thread-safe.
class CheckpointSource {
 public:
  CheckpointSource(const TransferOptions& options, CheckpointStore& store)
      : lease_timeout_(options.lease_timeout), store_(store) {}

  void register_methods(RpcRegistry& registry);
  // Call it periodically. A lease expires once it has been unused for `lease_timeout`.
  void expire_leases(MonotonicTime now);
  // Returns, once, whether a caller has asked for a newer checkpoint.
  bool take_checkpoint_request() { return is_checkpoint_requested_.exchange(false); }
  // Returns, once, the published files of which a caller has received an invalid copy.
  std::vector<CheckpointFile> take_reported_files();
  void report_metrics(MetricSink& sink) const;

 private:
  struct Lease {
    CheckpointPin pin;
    MonotonicTime expiry_time = kNever;  // kNever: used since the last expire_leases().
  };

  template <typename Request>
  void register_method(RpcRegistry& registry);
  Result<Bytes> handle_request(const PinCheckpointRequest& request);
  Result<Bytes> handle_request(const ReadCheckpointFileRequest& request);
  Result<Bytes> handle_request(const ReadRunRecordsRequest& request) const;
  Result<Bytes> handle_request(const ReadUnprovenRecordsRequest& request) const;
  Result<Bytes> handle_request(const ReadStateHashesRequest& request) const;
  Result<Bytes> handle_request(const ReportDamageRequest& request);
  Result<Bytes> handle_request(const ReleaseCheckpointRequest& request);
  CheckpointPin renew_lease(uint64_t lease_id);

  const Duration lease_timeout_;
  CheckpointStore& store_;
  std::mutex mutex_;  // Never held during I/O.
  std::map<uint64_t, Lease> leases_;
  std::vector<CheckpointFile> reported_files_;
  std::atomic<bool> is_checkpoint_requested_ = false;
  std::atomic<uint64_t> sent_bytes_ = 0;
};

}  // namespace cidrel
