#include "proxy/log_fetch.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/replica_names.h"
#include "history/types/history_read.h"
#include "proxy/reply_renderer.h"
#include "state/command_words.h"

namespace cidrel {
namespace {

// An estimate of what RESP adds to an entry, to size the blocks.
constexpr size_t kFramingBytesPerEntry = 160;

}  // namespace

LogFetch::LogFetch(const LogReadRange& range, Position tail, uint32_t max_bytes)
    : range_(range),
      required_position_(std::min(tail, range.from + (range.count - 1))),
      remaining_bytes_(max_bytes),
      entries_(range.from) {}

LogFetch::Outcome LogFetch::fetch_page(PeerRpcClient& client, ReplicaIndex replica,
                                       const CommandTable& commands) {
  const Result<HistoryPage> page =
      read_history_from_replica(client, replica,
                                {.from = range_.from + entry_count_,
                                 .max_count = range_.count - entry_count_,
                                 .max_bytes = static_cast<uint32_t>(remaining_bytes_),
                                 .can_wait = false});
  if (!page) {
    CIDREL_PROBE("proxy.log_source_failed");
    has_failed_ = true;
    if (indicates_absent_entry(page.get_error())) denying_sources_.insert(replica);
    failure_ = fmt::format("{}: {}", describe_replica(replica), page.get_error().message);
    if (page.get_error().error_number == kUnavailableObjectError) {
      if (entry_count_ > 0) return Outcome::kComplete;
      denying_sources_.insert(replica);
      archive_failure_ = page.get_error().message;
    }
    return Outcome::kFailed;
  }
  if (page->is_loading) {
    first_local_position_ = page->oldest_position;
    if (!has_failed_) failure_ = fmt::format("{} waits for the archive", describe_replica(replica));
    return Outcome::kLoading;
  }
  if (page->is_trimmed) {
    if (entry_count_ > 0) return Outcome::kComplete;
    denying_sources_.insert(replica);
    oldest_position_ =
        std::min(oldest_position_.value_or(page->oldest_position), page->oldest_position);
    return Outcome::kTrimmed;
  }
  if (!render_entries(page->entries, page->entry_count, commands)) {
    failure_ =
        fmt::format("{} sent an entry that this proxy cannot decode", describe_replica(replica));
    return Outcome::kFailed;
  }
  remaining_bytes_ -= std::min(remaining_bytes_, page->entries.size());
  const bool is_cut_short =
      page->entry_count > 0 && (remaining_bytes_ == 0 || page->last_position >= required_position_);
  if (is_cut_short || range_.from + entry_count_ > required_position_) return Outcome::kComplete;
  CIDREL_PROBE("proxy.log_source_lagging");
  denying_sources_.insert(replica);
  failure_ = fmt::format("{} has committed only through position {}, not {}",
                         describe_replica(replica), page->last_position, required_position_);
  return Outcome::kLagging;
}

bool LogFetch::is_denied_by(std::span<const ReplicaIndex> sources) const {
  const auto has_denied = [this](ReplicaIndex source) { return denying_sources_.contains(source); };
  return entry_count_ == 0 && !sources.empty() && std::ranges::all_of(sources, has_denied);
}

bool LogFetch::render_entries(ByteView entries, uint32_t entry_count,
                              const CommandTable& commands) {
  Bytes encoded;
  RespWriter writer(encoded, range_.format);
  ByteReader reader(entries);
  HistoryEntry entry;
  ParsedCommand command;
  DecodedReply reply;
  for (uint32_t index = 0; index < entry_count && entry_count_ < range_.count; ++index) {
    if (!reader.read(entry) || !commands.decode_command(entry.command, command) ||
        !decode_reply(entry.reply, commands.get_status_names(), reply)) {
      return false;
    }
    writer.write_array_header(range_.has_time ? 4 : 3);
    writer.write_integer(static_cast<int64_t>(range_.from.value + entry_count_));
    const CommandWords words(command);
    writer.write_array_header(words.get_words().size());
    for (const ByteView word : words.get_words()) writer.write_bulk_string(word);
    render_reply(reply, writer);
    if (range_.has_time) writer.write_integer(entry.wall_time_us);
    entries_.append_entry(encoded, encoded.size() + reader.get_remainder().size() +
                                       (entry_count - index - 1) * kFramingBytesPerEntry);
    encoded.clear();
    ++entry_count_;
  }
  return true;
}

}  // namespace cidrel
