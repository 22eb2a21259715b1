#include "proxy/slow_log.h"

#include "state/client_words.h"

namespace cidrel {

void SlowLog::add_entry(const Request& request, Duration queue_duration, Duration commit_duration) {
  Entry& entry = entries_[next_id_++ % entries_.size()];
  entry_count_ = std::min(entry_count_ + 1, entries_.size());
  entry.wall_time = wall_time_;
  entry.queue_duration = queue_duration;
  entry.commit_duration = commit_duration;
  const Connection* connection = request.connection;
  entry.command_name =
      connection != nullptr && connection->log_read == &request ? "LOG.READ" : request.spec->name;
  ParsedCommand command;
  entry.request_id = commands_.decode_command(request.bytes, command) ? command.request_id : "";
  entry.client_address = connection != nullptr ? ByteView(connection->peer_address) : "";
  entry.client_name = connection != nullptr ? ByteView(connection->client_name) : "";
}

Status SlowLog::run_command(std::span<const ByteView> words, RespWriter& writer) {
  if (matches_keyword(words[0], "GET")) {
    uint64_t count = words.size() == 1 ? 10 : entry_count_;
    if (words.size() > 1 && words[1] != "-1") {
      CIDREL_ASSIGN_OR_RETURN(
          count, parse_number("count of SLOWLOG GET, unless -1,", words[1], 0, kMaxInteger));
    }
    count = std::min(count, entry_count_);
    writer.write_array_header(count);
    for (uint64_t age = 1; age <= count; ++age) write_entry(next_id_ - age, writer);
  } else if (matches_keyword(words[0], "LEN") && words.size() == 1) {
    writer.write_integer(static_cast<int64_t>(entry_count_));
  } else if (matches_keyword(words[0], "RESET") && words.size() == 1) {
    entry_count_ = 0;
    writer.write_simple_string("OK");
  } else {
    return make_error(
        "unknown subcommand or wrong number of arguments for SLOWLOG {}; expected GET [count], LEN "
        "or RESET",
        quote_client_text(words[0]));
  }
  return {};
}

// Client libraries expect the six elements of Redis, so the stages' times follow the command's
// words.
void SlowLog::write_entry(uint64_t id, RespWriter& writer) const {
  const Entry& entry = entries_[id % entries_.size()];
  const int64_t queue_us = entry.queue_duration / 1us;
  const int64_t commit_us = entry.commit_duration / 1us;
  writer.write_array_header(6);
  writer.write_integer(static_cast<int64_t>(id));
  writer.write_integer(entry.wall_time / 1s);
  writer.write_integer(queue_us + commit_us);
  writer.write_array_header(entry.request_id.empty() ? 3 : 4);
  writer.write_bulk_string(entry.command_name);
  if (!entry.request_id.empty()) writer.write_bulk_string(entry.request_id);
  writer.write_bulk_string(fmt::format("queue_us={}", queue_us));
  writer.write_bulk_string(fmt::format("commit_us={}", commit_us));
  writer.write_bulk_string(entry.client_address);
  writer.write_bulk_string(entry.client_name);
}

}  // namespace cidrel
