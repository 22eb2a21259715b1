#include "check/observation.h"

#include "check/log_entry.h"

namespace cidrel::check {
namespace {

std::optional<Position> parse_position(ByteView reply) {
  RespReader reader(reply);
  if (reply.starts_with('*')) reader.read_array_header();
  const int64_t position = reader.read_integer();
  if (!reader.is_ok() || position < 0) return std::nullopt;
  return Position{static_cast<uint64_t>(position)};
}

bool has_since(const Command& command) {
  return (command.kind == CommandKind::kCancel || command.kind == CommandKind::kGetRequest) &&
         command.tick != kAbsentInteger;
}

// Returns the tail, unless the reply has other fields or a position that contradicts it.
std::optional<Position> parse_log_info(ByteView reply) {
  RespReader reader(reply);
  if (reader.read_map_header() != 5 || reader.read_bulk_string() != "log_id") return std::nullopt;
  reader.read_bulk_string();
  const auto read_field = [&](ByteView name) {
    return reader.read_bulk_string() == name ? reader.read_integer() : -1;
  };
  const int64_t tail = read_field("tail");
  for (const int64_t position : {read_field("first_position") - 1, read_field("archived_position"),
                                 read_field("first_deduplicated_position") - 1}) {
    if (!reader.is_ok() || position < 0 || position > tail) return std::nullopt;
  }
  return Position{static_cast<uint64_t>(tail)};
}

// Returns nothing if the attempt asserts nothing.
std::optional<Claim> classify_attempt(const Command& command, ByteView reply) {
  const ByteView code = get_error_code(reply);
  const bool is_unknown = reply.empty() || code == "TIMEOUT";
  if (!command.is_valid) {
    return code.empty() && !is_unknown ? std::optional(Claim::kInvalid) : std::nullopt;
  }
  if (code == "FORGOTTEN") return has_since(command) ? Claim::kForgotten : Claim::kInvalid;
  if (is_write(command.kind)) {
    if (is_unknown) return Claim::kUnknown;
    if (code.empty()) return Claim::kWriteResult;
    if (code == "NOSPACE") return Claim::kAbsent;
    if (code != "IDCONFLICT") return Claim::kRefused;
    return command.kind == CommandKind::kCancel ? Claim::kInvalid : Claim::kConflict;
  }
  if (is_unknown || !code.empty()) return std::nullopt;
  if (command.kind == CommandKind::kGetRequest) {
    return is_null_reply(reply) ? Claim::kAbsent : Claim::kLookup;
  }
  if (command.kind != CommandKind::kReadLog) return Claim::kStateRead;
  return reply == "*0\r\n" ? Claim::kPastTail : Claim::kLogEntry;
}

Observation& append_observation(Claim claim, const Attempt& attempt, const Command& command,
                                HugePageVector<Observation>& observations) {
  Observation& observation = observations.emplace_back();
  observation.claim = claim;
  Origin& origin = observation.origin;
  origin.connection = attempt.connection;
  origin.send_time = attempt.send_time;
  origin.receive_time = attempt.reply.empty() ? kNever : attempt.receive_time;
  origin.kind = command.kind;
  origin.key_size = command.key.copy(origin.key_prefix.data(), origin.key_prefix.size());
  return observation;
}

void set_subject(Observation& observation, const Command& command, ByteView reply) {
  observation.key = compute_hash128(command.key);
  if (is_write(command.kind)) observation.fingerprint = compute_fingerprint(command);
  observation.bytes.assign(reply.begin(), reply.end());
}

// Returns false unless the reply has at most `count` entries, consecutive from `from`.
bool append_entry_observations(const Attempt& attempt, const Command& command,
                               HugePageVector<Observation>& observations) {
  RespReader reader(attempt.reply);
  const int64_t count = reader.read_array_header();
  for (int64_t index = 0; index < count; ++index) {
    const std::optional<LogEntry> entry = read_log_entry(reader);
    if (!entry || entry->position.value != static_cast<uint64_t>(command.amount) + index) {
      return false;
    }
    Observation& observation = append_observation(Claim::kLogEntry, attempt, command, observations);
    observation.position = entry->position;
    set_subject(observation, parse_command(entry->command), entry->reply);
  }
  return count > 0 && count <= command.count;
}

}  // namespace

std::string describe_origin(const Origin& origin) {
  const auto describe_time = [](MonotonicTime time) {
    return fmt::format("{} ns", time.time_since_epoch().count());
  };
  return fmt::format(
      "{}{} (connection {}, sent at {}, {})", get_command_name(origin.kind),
      origin.key_size == 0 ? ""
                           : " " + describe_string({origin.key_prefix.data(), origin.key_size}),
      origin.connection, describe_time(origin.send_time),
      origin.receive_time == kNever ? "no reply"
                                    : "reply at " + describe_time(origin.receive_time));
}

void ParsedAttempts::add_attempt(const Attempt& attempt) {
  ++attempt_count;
  const Command command = parse_command(attempt.command);
  if (command.kind == CommandKind::kOther) return;
  const std::optional<Claim> claim = classify_attempt(command, attempt.reply);
  if (!claim) return;
  if (claim == Claim::kLogEntry && append_entry_observations(attempt, command, observations))
    return;

  Observation& observation = append_observation(*claim, attempt, command, observations);
  set_subject(observation, command, attempt.reply);
  if (command.kind == CommandKind::kBalances || command.kind == CommandKind::kDueHolds) {
    observation.bytes.insert(observation.bytes.begin(), attempt.command.begin(),
                             attempt.command.end());
    observation.command_size = attempt.command.size();
  }
  if (claim == Claim::kAbsent) {
    observation.position = {has_since(command) ? static_cast<uint64_t>(command.tick) : UINT64_MAX};
  } else if (claim == Claim::kPastTail) {
    observation.position = {static_cast<uint64_t>(command.amount)};
  } else if (claim == Claim::kLogEntry) {
    observation.claim = Claim::kInvalid;
  } else if (claim <= Claim::kStateRead) {
    const std::optional<Position> position = command.kind == CommandKind::kLogInfo
                                                 ? parse_log_info(attempt.reply)
                                                 : parse_position(attempt.reply);
    observation.position = position.value_or(Position{});
    const bool is_valid = position && (position->value > 0 || claim == Claim::kStateRead);
    if (!is_valid) {
      observation.claim = Claim::kInvalid;
    } else if (command.kind == CommandKind::kLogInfo) {
      set_subject(observation, command, fmt::format(":{}\r\n", observation.position));
    }
  }
}

}  // namespace cidrel::check
