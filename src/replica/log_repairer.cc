#include "replica/log_repairer.h"

#include <algorithm>
#include <span>

namespace cidrel {
namespace {

constexpr std::string_view kMethod = "log.fragments";
constexpr Duration kRetryDelay = 100ms;
constexpr uint64_t kMaxKeysPerCall = 1 << 16;
constexpr uint64_t kMaxPayloadBytesPerCall = 4 << 20;

struct FragmentRequest {
  LogIndex first_index;  // Of the requested keys.
  std::vector<BatchId> batch_ids;
  CIDREL_FIELDS(first_index, batch_ids)
};

struct FragmentReply {
  std::vector<OrderKey> keys;                  // From `first_index`. An unknown one is zero.
  std::vector<std::optional<Bytes>> payloads;  // Of a prefix of `batch_ids`.
  CIDREL_FIELDS(keys, payloads)
};

FragmentReply read_fragments(const LogFragments& fragments, const FragmentRequest& request) {
  FragmentReply reply;
  for (LogIndex index = request.first_index;
       index <= fragments.get_last_index() && reply.keys.size() < kMaxKeysPerCall; ++index) {
    reply.keys.push_back(index > fragments.base.index ? fragments.get_key(index) : OrderKey());
  }
  uint64_t byte_count = 0;
  for (const BatchId batch_id : request.batch_ids) {
    if (byte_count >= kMaxPayloadBytesPerCall) break;
    std::optional<Bytes>& payload = reply.payloads.emplace_back();
    if (const auto found = fragments.payloads.find(batch_id); found != fragments.payloads.end()) {
      byte_count += payload.emplace(*found->second).size();
    }
  }
  return reply;
}

// Returns whether `fragments` have gained a payload or a verified key. Blocks.
bool merge_peer_fragments(PeerRpcClient& peers, ReplicaIndex peer, LogFragments& fragments) {
  const LogIndex verified_index = fragments.find_verified_marker().last_index;
  FragmentRequest request{verified_index + 1};
  for (LogIndex index = fragments.base.index + 1;
       index <= verified_index && request.batch_ids.size() < kMaxKeysPerCall; ++index) {
    const BatchId batch_id = fragments.get_key(index).batch_id;
    if (!fragments.payloads.contains(batch_id)) request.batch_ids.push_back(batch_id);
  }
  const Result<Bytes> encoded = peers.call(peer, kMethod, encode_values(request));
  auto reply = encoded ? decode_value<FragmentReply>(*encoded) : std::nullopt;
  if (!reply || reply->payloads.size() > request.batch_ids.size()) return false;

  const size_t payload_count = fragments.payloads.size();
  for (size_t index = 0; index < reply->payloads.size(); ++index) {
    if (std::optional<Bytes>& payload = reply->payloads[index]) {
      fragments.payloads[request.batch_ids[index]] =
          std::make_shared<const Bytes>(*std::move(payload));
    }
  }

  const size_t verified_count = verified_index - fragments.base.index;
  const auto keys = std::span(fragments.keys).subspan(verified_count);
  std::vector<size_t> filled_offsets;
  for (size_t offset = 0; offset < std::min(keys.size(), reply->keys.size()); ++offset) {
    if (keys[offset] != OrderKey()) continue;
    keys[offset] = reply->keys[offset];
    filled_offsets.push_back(offset);
  }
  // The peer's log may be another view's, so the keys that no hash confirms are dropped again.
  const size_t gained_count = fragments.find_verified_marker().last_index - verified_index;
  for (const size_t offset : filled_offsets) {
    if (offset >= gained_count) keys[offset] = {};
  }
  return gained_count > 0 || fragments.payloads.size() > payload_count;
}

}  // namespace

LogRepairer::LogRepairer(LogFragments fragments, PeerList peer_list, PeerRpcClient& peers,
                         TaskRunnerFactory& runner_factory)
    : peer_list_(std::move(peer_list)),
      peers_(peers),
      fragments_(std::make_shared<const LogFragments>(fragments)),
      merged_(std::move(fragments)),
      runner_(runner_factory.create_runner("log-salvage", TaskPriority::kCatchUp)) {}

std::shared_ptr<const LogFragments> LogRepairer::get_fragments() const {
  const std::lock_guard lock(mutex_);
  return fragments_;
}

void LogRepairer::register_methods(RpcRegistry& registry) {
  registry.register_method(kMethod, [this](ByteView encoded) -> Result<Bytes> {
    const auto request = decode_value<FragmentRequest>(encoded);
    if (!request) return make_error("{} request of {} bytes is malformed", kMethod, encoded.size());
    const auto fragments = get_fragments();
    if (!fragments) return make_error("the write-ahead log is no longer damaged");
    return encode_values(read_fragments(*fragments, *request));
  });
}

void LogRepairer::poll(MonotonicTime now, Replica& replica) {
  if (!fragments_) return;
  if (!is_finished_ && !replica.is_recovering()) {
    is_finished_ = true;
    runner_->submit([this] { merged_ = {}; }, {});
  }
  if (is_finished_) {
    // A learner may yet find that an accepted loss has given these entries up, and then saves them.
    if (peer_list_.get_own_index() == kLearnerIndex && !replica.is_log_serving()) return;
    const std::lock_guard lock(mutex_);
    runner_->submit([fragments = std::move(fragments_)]() mutable { fragments.reset(); }, {});
    return;
  }
  if (std::exchange(has_attempt_ended_, false)) {
    replica.extend_incomplete_log(merged_, readable_index_);
    if (readable_index_ < merged_.get_last_index()) next_attempt_time_ = now + kRetryDelay;
  }
  if (now < next_attempt_time_) return;

  next_attempt_time_ = kNever;
  runner_->submit(
      [this] {
        for (bool has_gained = true; std::exchange(has_gained, false);) {
          for (const ReplicaIndex peer : peer_list_.list_peers()) {
            has_gained |= runner_->pause_for({}) && merge_peer_fragments(peers_, peer, merged_);
          }
        }
        readable_index_ = merged_.find_readable_index();
      },
      [this] { has_attempt_ended_ = true; });
}

}  // namespace cidrel
