#include "protocol/types/messages.h"

#include <algorithm>

#include "protocol/types/generation.h"
#include "protocol/types/options.h"

namespace cidrel {
namespace {

// The ranges keep all arithmetic on decoded values free of overflow.
bool is_valid(Duration duration) { return duration >= 0ns && duration.count() < int64_t{1} << 60; }
bool is_valid(MonotonicTime time) { return is_valid(time.time_since_epoch()); }
bool is_valid(ClusterTime time) {
  const int64_t count = time.time_since_epoch().count();
  return count > -(int64_t{1} << 60) && count < int64_t{1} << 62;
}
bool is_valid(ReplicaState state) { return state <= ReplicaState::kDiverged; }
bool is_valid(CommitPath path) { return path <= CommitPath::kSlow; }
bool is_valid(DiskState state) { return is_known_disk_state(state); }
template <typename Tag>
bool is_valid(Ordinal<Tag> ordinal) {
  return ordinal.value < uint64_t{1} << 62;
}
// Release 0.2.0 could store any deadline in a key, and the log hash covers it. Keys are only
// compared, except in a Restamp.
bool is_valid(const OrderKey& key) { return is_valid(key.view); }
bool is_valid(const Restamp& restamp) {
  return is_valid(restamp.key) && is_valid(restamp.key.deadline);
}
bool is_valid(const Submit& submit);
bool is_valid(const Sync& sync);

// A message is valid when each of its fields is.
template <typename T>
bool is_valid(const T& value);
template <typename T>
bool is_valid(const std::optional<T>& value) {
  return !value || is_valid(*value);
}
template <typename T>
bool is_valid(const std::vector<T>& values) {
  return std::ranges::all_of(values, [](const T& value) { return is_valid(value); });
}
template <typename T, size_t kSize>
bool is_valid(const std::array<T, kSize>& values) {
  return std::ranges::all_of(values, [](const T& value) { return is_valid(value); });
}
template <HasFields T>
bool are_fields_valid(const T& value) {
  return std::apply([](const auto&... fields) { return (is_valid(fields) && ...); },
                    value.tie_fields());
}
template <typename T>
bool is_valid(const T& value) {
  if constexpr (HasFields<T>) return are_fields_valid(value);
  return true;
}

bool is_valid(const Submit& submit) {
  return are_fields_valid(submit) && submit.header.incarnation != kSealIncarnation &&
         submit.payload.size() <=
             (submit.responder || submit.is_for_zone_relay ? kMaxForwardedBytes : kMaxPayloadBytes);
}
bool is_valid(const Sync& sync) {
  return are_fields_valid(sync) && sync.first_index.value > 0 &&
         sync.first_index + sync.keys.size() <= sync.last_index + 1;
}

}  // namespace

std::optional<Message> decode_message(ByteView bytes, LogId* log_id) {
  ByteReader reader(bytes);
  std::optional<Message> message = decode_tagged<Message>(kMessageVersion, reader);
  LogId sender_log_id;
  if (message && (!reader.read(log_id != nullptr ? *log_id : sender_log_id) ||
                  !reader.get_remainder().empty() ||
                  !std::visit([](const auto& content) { return is_valid(content); }, *message))) {
    message.reset();
  }
  return message;
}

}  // namespace cidrel
