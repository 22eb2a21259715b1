#include "bench/log_reader.h"

#include "check/command.h"
#include "check/observation.h"
#include "check/resp.h"

namespace cidrel::bench {
namespace {

constexpr int64_t kPageEntryCount = 10'000;

Bytes encode_page_request(Position first_position) {
  return check::encode_command(
      {"LOG.READ", std::to_string(first_position.value), std::to_string(kPageEntryCount)});
}

}  // namespace

LogReader::LogReader(const Endpoints& endpoints, Position start_position, size_t connection_count)
    : last_position_(start_position) {
  while (clients_.size() < connection_count) clients_.emplace_back(endpoints);
}

Result<ByteView> LogReader::read_entries() {
  while (true) {
    const bool was_sent_ahead = std::exchange(has_sent_ahead_, false);
    CIDREL_ASSIGN_OR_RETURN(const check::Attempt attempt,
                            clients_[client_index_].call(encode_page_request(last_position_ + 1)));
    check::RespReader reader(attempt.reply);
    const int64_t count = reader.read_array_header();
    if (!reader.is_ok()) return make_error("LOG.READ got {}", check::describe_value(attempt.reply));
    if (count > 0) {
      last_position_ = last_position_ + count;
      request_next_pages(count == kPageEntryCount);
      has_sent_ahead_ = true;
      return reader.get_remainder();
    }
    // An empty reply to an earlier request says nothing about the tail now.
    if (!was_sent_ahead) return ByteView{};
  }
}

void LogReader::request_next_pages(bool was_page_full) {
  // A short page usually ends at the tail, where the starts of later pages are not known.
  if (was_page_full) client_index_ = (client_index_ + 1) % clients_.size();
  for (size_t offset = 0; offset < (was_page_full ? clients_.size() : 1); ++offset) {
    clients_[(client_index_ + offset) % clients_.size()].send_ahead(
        encode_page_request(last_position_ + 1 + offset * kPageEntryCount));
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
