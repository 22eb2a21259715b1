// The part of LogReader that serves consumers at the tail of the log (journal/live-feed.md).

#include "base/coverage.h"
#include "history/types/history_read.h"
#include "proxy/log_reader.h"

namespace cidrel {
namespace {

// Each round costs the event loop a LOG.TAIL and a reply for each consumer, so the rounds become
// longer with their number.
constexpr Duration kFeedIntervalPerReader = 500us;
constexpr Duration kMaxFeedInterval = 5ms;
constexpr Duration kFeedIdleTimeout = 1s;
// All feeds together cache `proxy.max_client_buffer_bytes` divided by this. The replies of one
// round are charged as much.
constexpr size_t kFeedMemoryDivisor = 8;

}  // namespace

LogReader::FeedMap::iterator LogReader::find_feed(const LogReadRange& range) {
  return feeds_.find({range.has_time, range.format});
}

bool LogReader::join_feed(MonotonicTime now, ClientId client_id, Read& read) {
  const LogReadRange range = read.range;
  if (!read.may_use_feed) return false;
  auto entry = find_feed(range);
  if (entry == feeds_.end()) {
    // Prefetching serves a consumer that is catching up.
    const uint32_t max_lag = consumers_.size() == 1 ? range.count : kMaxEntryCount;
    if (read.tail - range.from >= max_lag || range.from < first_local_position_) return false;
    entry =
        feeds_.try_emplace({range.has_time, range.format}, Feed{EncodedEntries(range.from)}).first;
  }
  Feed& feed = entry->second;
  const Position next_position = feed.entries.get_next_position();
  if (range.from < feed.entries.get_first_position() || range.from > next_position + kMaxEntryCount)
    return false;
  feed.last_use_time = now;

  if (std::min(read.tail, range.from + (range.count - 1)) < next_position) {
    CIDREL_PROBE("proxy.log_read_from_feed");
    const uint64_t max_bytes =
        connections_.is_buffer_memory_low()
            ? kMinPageBytes
            : std::clamp<uint64_t>(
                  options_.max_client_buffer_bytes / kFeedMemoryDivisor / consumers_.size(),
                  kMinPageBytes, kMaxHistoryPageBytes);
    finish_read(client_id, feed.entries.build_reply(range.from, range.count, max_bytes));
    return true;
  }
  // A group without readers may have been dropped.
  if (!feed.group || feed.group->readers.empty()) {
    feed.group = std::make_shared<Group>();
    feed.group->range = {next_position, kMaxEntryCount, range.has_time, range.format};
    feed.group->is_feed = true;
    schedule_group(std::max(now, feed.next_fetch_time), feed.group);
  }
  add_reader(feed.group, client_id, read);
  return true;
}

void LogReader::replace_feed_group(const GroupPointer& group, const GroupPointer& replacement) {
  const auto entry = find_feed(group->range);
  if (entry != feeds_.end() && entry->second.group == group) entry->second.group = replacement;
}

void LogReader::extend_feed(const GroupPointer& group) {
  const auto entry = find_feed(group->range);
  if (entry == feeds_.end() || entry->second.group != group) return;
  if (group->outcome != LogFetch::Outcome::kComplete) {
    feeds_.erase(entry);
    return;
  }
  Feed& feed = entry->second;
  feed.group = nullptr;
  feed.entries.trim_to(options_.max_client_buffer_bytes / kFeedMemoryDivisor / feeds_.size());
  feed.entries.append_entries(group->fetch->get_entries());
  const bool is_behind = feed.entries.get_next_position() <= group->tail;
  feed.next_fetch_time = group->first_start_time;
  if (!is_behind) {
    feed.next_fetch_time +=
        std::min(kMaxFeedInterval, std::ssize(group->readers) * kFeedIntervalPerReader);
  }
}

void LogReader::expire_feeds(MonotonicTime now) {
  std::erase_if(feeds_, [&](const auto& entry) {
    const Feed& feed = entry.second;
    return now >= feed.last_use_time + kFeedIdleTimeout &&
           (!feed.group || feed.group->readers.empty());
  });
}

}  // namespace cidrel
