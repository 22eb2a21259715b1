#include "simulation/feed_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "check/resp.h"

namespace cidrel::simulation {
namespace {

struct TimedEntry {
  int64_t position;
  std::optional<int64_t> time;
};

TimedEntry read_timed_entry(check::RespReader& reader) {
  const int64_t element_count = reader.read_array_header();
  TimedEntry entry{reader.read_integer()};
  reader.read_value();
  reader.read_value();
  if (element_count == 4) entry.time = reader.read_integer();
  return entry;
}

std::vector<ByteView> split_command(ByteView command) {
  check::RespReader reader(command);
  std::vector<ByteView> words(std::max<int64_t>(reader.read_array_header(), 0));
  for (ByteView& word : words) word = reader.read_bulk_string();
  return words;
}

bool has_result(const Attempt& attempt) {
  return !attempt.is_excluded && attempt.reply.starts_with('*');
}

// Returns the highest position in a reply of the ledger that arrived before `time`.
int64_t find_acknowledged_position(const std::deque<Attempt>& history, MonotonicTime time) {
  int64_t position = 0;
  for (const Attempt& attempt : history) {
    if (attempt.send_time >= time) break;
    if (!has_result(attempt) || attempt.receive_time >= time) continue;
    check::RespReader reader(attempt.reply);
    reader.read_array_header();
    if (reader.get_remainder().starts_with(':'))
      position = std::max(position, reader.read_integer());
  }
  return position;
}

}  // namespace

std::optional<std::string> check_feed_replies(const std::deque<Attempt>& history,
                                              ByteView timed_entries) {
  std::map<int64_t, std::optional<int64_t>> times;
  for (check::RespReader log(timed_entries); log.is_ok() && !log.get_remainder().empty();) {
    const TimedEntry entry = read_timed_entry(log);
    times[entry.position] = entry.time;
  }
  for (const Attempt& attempt : history) {
    if (!has_result(attempt)) continue;
    const std::vector<ByteView> words = split_command(attempt.command);
    if (words.size() < 4 || words[0] != "LOG.READ") continue;
    check::RespReader reader(attempt.reply);
    const int64_t entry_count = reader.read_array_header();
    if (entry_count == 0 && words[3] == "BLOCK") {
      const Duration timeout = std::stoll(Bytes(words[4])) * 1ms;
      const int64_t position = find_acknowledged_position(history, attempt.send_time + timeout);
      if (position >= std::stoll(Bytes(words[1]))) {
        return fmt::format("{} is empty, although position {} was acknowledged during its wait",
                           check::describe_value(attempt.command), position);
      }
    }
    for (int64_t index = 0; index < entry_count && words.back() == "WITHTIME"; ++index) {
      const TimedEntry entry = read_timed_entry(reader);
      const auto logged = times.find(entry.position);
      if (logged == times.end() || (entry.time && entry.time == logged->second)) continue;
      return fmt::format("{} gave position {} the time {}, but the log has {}",
                         check::describe_value(attempt.command), entry.position,
                         entry.time.value_or(0), logged->second.value_or(0));
    }
  }
  return std::nullopt;
}

}  // namespace cidrel::simulation
