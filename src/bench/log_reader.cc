#include "bench/log_reader.h"

#include "check/log_entry.h"

namespace cidrel::bench {

Bytes encode_page_request(Position first_position, uint64_t entry_count) {
  return check::encode_command(
      {"LOG.READ", std::to_string(first_position.value), std::to_string(entry_count)});
}

Result<ByteView> LogReader::read_entries() {
  while (true) {
    const bool was_sent_ahead = std::exchange(has_sent_ahead_, false);
    CIDREL_ASSIGN_OR_RETURN(const check::Attempt attempt,
                            client_.call(encode_page_request(last_position_ + 1)));
    check::RespReader reader(attempt.reply);
    const int64_t count = reader.read_array_header();
    if (!reader.is_ok()) return make_error("LOG.READ got {}", check::describe_value(attempt.reply));
    if (count > 0) {
      last_position_ = last_position_ + count;
      client_.send_ahead(encode_page_request(last_position_ + 1));
      has_sent_ahead_ = true;
      return reader.get_remainder();
    }
    // An empty reply to an earlier request says nothing about the tail now.
    if (!was_sent_ahead) return ByteView{};
  }
}

Result<uint64_t> parse_remaining_entries(LogReader& reader) {
  const Position start_position = reader.get_last_position();
  for (Position position = start_position;;) {
    CIDREL_ASSIGN_OR_RETURN(const ByteView entries, reader.read_entries());
    if (entries.empty()) return position - start_position;
    for (check::RespReader page(entries); !page.get_remainder().empty();) {
      const std::optional<check::LogEntry> entry = check::read_log_entry(page);
      if (!entry || entry->position != ++position ||
          !check::parse_command(entry->command).is_valid) {
        return make_error("LOG.READ returned an invalid entry near position {}", position);
      }
    }
  }
}

}  // namespace cidrel::bench
