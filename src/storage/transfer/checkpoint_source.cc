#include "storage/transfer/checkpoint_source.h"

#include <algorithm>

#include "base/coverage.h"
#include "storage/transfer/peer_run_records.h"
#include "storage/transfer/state_comparison.h"

namespace cidrel {
namespace {

constexpr size_t kMaxLeaseCount = 64;

Result<Bytes> read_range(FileSystem& file_system, const std::string& path, uint64_t offset,
                         size_t size) {
  CIDREL_ASSIGN_OR_RETURN(const auto file,
                          file_system.open_file(path, OpenMode::kRead, Caching::kDirect));
  Bytes content;
  content.reserve(size);
  // Small reads let the write-ahead log's writes in between.
  for (const size_t piece_bytes = kChunkBytes; content.size() < size;) {
    CIDREL_ASSIGN_OR_RETURN(const Bytes piece,
                            read_file_range(*file, offset + content.size(),
                                            std::min(piece_bytes, size - content.size())));
    if (piece.empty()) return make_system_error(EBADMSG, "{} is truncated", path);
    content += piece;
  }
  return content;
}

}  // namespace

template <typename Request>
void CheckpointSource::register_method(RpcRegistry& registry) {
  registry.register_method(Request::kMethod, [this](ByteView encoded) -> Result<Bytes> {
    ByteReader reader(encoded);
    uint32_t version = 0;
    if (reader.read(version) && version != kTransferVersion) {
      return make_system_error(EPROTO, "{} has version {}, but this build serves version {}",
                               Request::kMethod, version, kTransferVersion);
    }
    const std::optional<Request> request = decode_value<Request>(reader.get_remainder());
    if (!request) {
      return make_system_error(EINVAL, "{} request of {} bytes is malformed", Request::kMethod,
                               encoded.size());
    }
    return handle_request(*request);
  });
}

void CheckpointSource::register_methods(RpcRegistry& registry) {
  register_method<PinCheckpointRequest>(registry);
  register_method<ReadCheckpointFileRequest>(registry);
  register_method<ReadRunRecordsRequest>(registry);
  register_method<ReadUnprovenRecordsRequest>(registry);
  register_method<ReadStateHashesRequest>(registry);
  register_method<ReportDamageRequest>(registry);
  register_method<ReleaseCheckpointRequest>(registry);
}

Result<Bytes> CheckpointSource::handle_request(const PinCheckpointRequest& request) {
  const CheckpointPin pin = store_.pin_published();
  if (!pin || pin->get_index() < request.minimum_index) {
    if (request.requests_checkpoint) is_checkpoint_requested_ = true;
    return make_system_error(EAGAIN, "the newest checkpoint has index {}, below the requested {}",
                             pin ? pin->get_index() : LogIndex{}, request.minimum_index);
  }
  {
    const std::lock_guard lock(mutex_);
    if (leases_.size() >= kMaxLeaseCount && !leases_.contains(request.lease_id)) {
      // The holder of the evicted lease has most likely restarted; otherwise it pins again.
      leases_.erase(std::ranges::min_element(
          leases_, {}, [](const auto& entry) { return entry.second.expiry_time; }));
    }
    leases_[request.lease_id] = {pin};
  }
  return encode_manifest(*pin);
}

CheckpointPin CheckpointSource::renew_lease(uint64_t lease_id) {
  const std::lock_guard lock(mutex_);
  const auto lease = leases_.find(lease_id);
  if (lease == leases_.end()) return nullptr;
  lease->second.expiry_time = kNever;
  return lease->second.pin;
}

Result<Bytes> CheckpointSource::handle_request(const ReadCheckpointFileRequest& request) {
  if (request.size > kMaxRpcBytes / 2 || request.offset > request.digest.size ||
      request.size > request.digest.size - request.offset) {
    return make_system_error(EINVAL, "cannot read {} bytes at offset {} of a file of {} bytes",
                             request.size, request.offset, request.digest.size);
  }
  for (const CheckpointPin& pin :
       {renew_lease(request.lease_id), store_.pin_published(), store_.pin_replaced()}) {
    if (!pin) continue;
    for (const CheckpointFile& file : pin->list_files()) {
      if (file.digest != request.digest) continue;
      sent_bytes_ += request.size;
      return read_range(store_.get_file_system(), store_.get_path(file.name), request.offset,
                        request.size);
    }
  }
  return make_system_error(ENOENT, "no checkpoint file has checksum {:016x}",
                           request.digest.checksum);
}

Result<Bytes> CheckpointSource::handle_request(const ReadRunRecordsRequest& request) const {
  return read_run_records(store_, request);
}

Result<Bytes> CheckpointSource::handle_request(const ReadUnprovenRecordsRequest& request) const {
  return read_unproven_records(store_, request);
}

Result<Bytes> CheckpointSource::handle_request(const ReadStateHashesRequest& request) const {
  return encode_values(list_newest_state_hashes(store_, request.last_index));
}

Result<Bytes> CheckpointSource::handle_request(const ReleaseCheckpointRequest& request) {
  const std::lock_guard lock(mutex_);
  leases_.erase(request.lease_id);
  return Bytes();
}

Result<Bytes> CheckpointSource::handle_request(const ReportDamageRequest& request) {
  const CheckpointPin published = store_.pin_published();
  if (!published) return Bytes();
  const std::lock_guard lock(mutex_);
  for (const CheckpointFile& file : published->list_files()) {
    if (file.digest == request.digest && std::ranges::count(reported_files_, file) == 0)
      reported_files_.push_back(file);
  }
  return Bytes();
}

std::vector<CheckpointFile> CheckpointSource::take_reported_files() {
  const std::lock_guard lock(mutex_);
  return std::exchange(reported_files_, {});
}

void CheckpointSource::expire_leases(MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  for (auto& [lease_id, lease] : leases_) {
    if (lease.expiry_time == kNever) lease.expiry_time = now + lease_timeout_;
  }
  if (std::erase_if(leases_,
                    [now](const auto& entry) { return entry.second.expiry_time <= now; })) {
    CIDREL_PROBE("transfer.lease_expired");
  }
}

void CheckpointSource::report_metrics(MetricSink& sink) const {
  sink.add_counter({"transfer_sent_bytes_total", "Checkpoint bytes sent to peers and backups."},
                   sent_bytes_);
}

}  // namespace cidrel
