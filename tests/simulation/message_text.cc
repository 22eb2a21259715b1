#include "simulation/message_text.h"

#include <fmt/ranges.h>

#include <boost/core/demangle.hpp>

namespace cidrel::simulation {
namespace {

template <typename T>
std::string get_type_name() {
  const std::string name = boost::core::demangle(typeid(T).name());
  return name.substr(name.rfind(':') + 1);
}

template <Scalar T>
std::string describe(T value) {
  if constexpr (std::is_enum_v<T> && !std::is_same_v<T, ReplicaState>) {
    return fmt::to_string(static_cast<int>(value));
  } else if constexpr (std::is_enum_v<T>) {
    return std::string(get_state_name(value));
  } else {
    return fmt::to_string(value);
  }
}
template <typename Tag>
std::string describe(Ordinal<Tag> ordinal) {
  return fmt::to_string(ordinal.value);
}
std::string describe(Duration duration) { return fmt::format("{}us", duration / 1us); }
// The last 100 seconds are enough to compare two times.
template <typename Clock>
std::string describe(std::chrono::time_point<Clock, Duration> time) {
  return describe(time.time_since_epoch() % 100s);
}
std::string describe(ByteView bytes) { return fmt::format("{}B", bytes.size()); }
std::string describe(Hash128 hash) { return fmt::format("#{:04x}", hash.low & 0xffff); }
std::string describe(BatchId id) {
  return fmt::format("{:03x}.{}", id.proxy_incarnation & 0xfff, id.sequence);
}
std::string describe(const IncarnationVector& vector) {
  return fmt::format("inc:{}", fmt::join(vector.values, "."));
}
std::string describe(const Submit& submit);
std::string describe(const Reply& reply);
std::string describe(const Heartbeat& heartbeat);
std::string describe(const Relayed& relayed) {
  const std::optional<Message> message = decode_message(relayed.message);
  return message ? "(" + describe_message(*message) + ")" : "(malformed)";
}

// Without an overload, the values appear in the order of the declaration.
template <HasFields T>
std::string describe(const T& value);
template <typename T>
std::string describe(const std::optional<T>& value) {
  return value ? describe(*value) : "-";
}
template <typename T>
std::string describe(const std::vector<T>& values) {
  std::vector<std::string> texts;
  texts.reserve(values.size());
  for (const T& value : values) texts.push_back(describe(value));
  return fmt::format("[{}]", fmt::join(texts, " "));
}
template <typename T, size_t kSize>
std::string describe(const std::array<T, kSize>& values) {
  return describe(std::vector(values.begin(), values.end()));
}
template <HasFields T>
std::string describe(const T& value) {
  return std::apply(
      [](const auto&... fields) {
        return fmt::format("({})", fmt::join(std::array{describe(fields)...}, " "));
      },
      value.tie_fields());
}

std::string describe(const Submit& submit) {
  return fmt::format(
      " {} deadline={} relay={} {}", describe(BatchId{submit.header.incarnation, submit.sequence}),
      describe(submit.deadline), describe(submit.header.relay), describe(submit.payload));
}

std::string describe(const Reply& reply) {
  return fmt::format(" {} view={} sync_point={} space={} votes={} results={}",
                     describe(reply.state), reply.view, reply.durable_sync_point, reply.has_space,
                     describe(reply.votes), describe(reply.results));
}

std::string describe(const Heartbeat& heartbeat) {
  return fmt::format(
      " {} view={} last_normal={} leading={} suspects={} can_lead={} reachable={:b} base={} "
      "checkpoint={} sync_point={} {} own_mark={} recorded_marks={}",
      describe(heartbeat.state), heartbeat.view, heartbeat.last_normal_view, heartbeat.is_leading,
      heartbeat.suspects_leader, heartbeat.can_lead, heartbeat.reachable_replicas,
      heartbeat.base_index, heartbeat.checkpoint_index, heartbeat.sync_point,
      describe(heartbeat.incarnations), describe(heartbeat.own_mark),
      describe(heartbeat.recorded_marks));
}

}  // namespace

std::string describe_message(const Message& message) {
  return std::visit(
      []<typename T>(const T& content) { return get_type_name<T>() + describe(content); }, message);
}

std::string describe_message_types(uint32_t types) {
  std::vector<std::string> names;
  [&]<typename... Types>(std::variant<Types...>*) {
    ((types >> get_variant_tag<Message, Types>() & 1 ? names.push_back(get_type_name<Types>())
                                                     : void()),
     ...);
  }(static_cast<Message*>(nullptr));
  if (names.size() == std::variant_size_v<Message>) return "everything";
  return fmt::format("{}", fmt::join(names, ","));
}

std::string_view get_state_name(ReplicaState state) {
  constexpr std::array kNames{"normal",     "view_change", "restarting",
                              "recovering", "diverged",    "learning"};
  return kNames.at(static_cast<size_t>(state));
}

std::string describe_status(const ReplicaStatus& status) {
  return fmt::format(
      "{}{} view={} last_normal={} incarnation={} commit={} executed={} sync={} last={} "
      "position={} disk_state={}{} {:.100}",
      get_state_name(status.state), status.is_leader ? " leader" : "", status.view,
      status.last_normal_view, status.incarnation, status.commit_point, status.executed_index,
      status.sync_point, status.last_index, status.commit_position,
      static_cast<int>(status.disk_state),
      status.awaits_disk_confirmation ? " awaits_confirmation" : "", status.reason);
}

}  // namespace cidrel::simulation
