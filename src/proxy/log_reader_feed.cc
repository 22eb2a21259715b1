// The part of LogReader that serves consumers at the tail of the log (journal/live-feed.md).

#include <algorithm>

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
// A feed is live for this long after the start of a fetch that has reached the tail.
constexpr Duration kLivePeriod = 50ms;
// A reader waits for any other feed only across its own distance from the tail, divided by this.
constexpr uint64_t kMaxGapDivisor = 16;
constexpr ptrdiff_t kMaxFeedsPerFormat = 4;
// All feeds together cache `proxy.max_client_buffer_bytes` divided by this. The replies of one
// round are charged as much.
constexpr size_t kFeedMemoryDivisor = 8;

}  // namespace

LogReader::FeedMap::iterator LogReader::find_feed(const GroupPointer& group) {
  return std::ranges::find_if(feeds_,
                              [&](const auto& entry) { return entry.second.group == group; });
}

LogReader::Feed* LogReader::choose_feed(MonotonicTime now, const Read& read) {
  const LogReadRange& range = read.range;
  const FeedMap::key_type key{range.has_time, range.format};
  const auto [begin, end] = feeds_.equal_range(key);
  const uint64_t lag = read.tail - range.from;
  bool is_ahead_of_all = true;
  for (auto entry = end; entry != begin;) {
    Feed& feed = (--entry)->second;
    const Position next_position = feed.entries.get_next_position();
    // The reader would wait for entries that it has not asked for.
    const uint64_t max_gap = now < feed.live_end_time ? kMaxEntryCount : lag / kMaxGapDivisor;
    if (range.from < feed.entries.get_first_position()) {
      is_ahead_of_all = false;
    } else if (range.from <= next_position + std::min<uint64_t>(max_gap, kMaxEntryCount)) {
      return &feed;
    }
  }
  // Prefetching serves a consumer that is catching up.
  const uint32_t max_lag = consumers_.size() == 1 ? range.count : kMaxEntryCount;
  if (!is_ahead_of_all || lag >= max_lag || range.from < first_local_position_) return nullptr;
  // The readers of the replaced feed continue with groups of their own.
  if (std::distance(begin, end) >= kMaxFeedsPerFormat) {
    feeds_.erase(std::ranges::min_element(begin, end, {}, [](const auto& entry) {
      return entry.second.entries.get_next_position();
    }));
  }
  return &feeds_.emplace(key, Feed{EncodedEntries(range.from)})->second;
}

// Idle connections that have once read the log do not count.
uint64_t LogReader::choose_feed_reply_bytes(MonotonicTime now) {
  if (reads_.size() >= peak_read_count_ || now >= peak_expiry_time_) {
    peak_read_count_ = reads_.size();
    peak_expiry_time_ = now + kFeedIdleTimeout;
  }
  if (connections_.is_buffer_memory_low()) return kMinPageBytes;
  return std::clamp<uint64_t>(
      options_.max_client_buffer_bytes / kFeedMemoryDivisor / peak_read_count_, kMinPageBytes,
      kMaxHistoryPageBytes);
}

bool LogReader::join_feed(MonotonicTime now, ClientId client_id, Read& read) {
  const LogReadRange range = read.range;
  // A feed answers only with the whole range, which has outlasted a timeout if there is a limit.
  const bool may_join = read.may_use_feed && !page_limits_.contains(range.from);
  Feed* const chosen_feed = may_join ? choose_feed(now, read) : nullptr;
  if (chosen_feed == nullptr) return false;
  Feed& feed = *chosen_feed;
  const Position next_position = feed.entries.get_next_position();
  feed.last_use_time = now;

  if (std::min(read.tail, range.from + (range.count - 1)) < next_position) {
    CIDREL_PROBE("proxy.log_read_from_feed");
    finish_read(client_id,
                feed.entries.build_reply(range.from, range.count, choose_feed_reply_bytes(now)));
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
  if (const auto entry = find_feed(group); entry != feeds_.end()) entry->second.group = replacement;
}

void LogReader::extend_feed(const GroupPointer& group) {
  const auto entry = find_feed(group);
  if (entry == feeds_.end()) return;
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
    feed.live_end_time = group->first_start_time + kLivePeriod;
    feed.next_fetch_time +=
        std::min(kMaxFeedInterval, std::ssize(group->readers) * kFeedIntervalPerReader);
  }
}

void LogReader::release_feed_readers(MonotonicTime now, const GroupPointer& group) {
  for (auto reader = group->readers.begin(); reader != group->readers.end();) {
    const ClientId client_id = *reader;
    Read& read = reads_.at(client_id);
    if (read.range.from == group->range.from) {
      ++reader;
      continue;
    }
    reader = group->readers.erase(reader);
    join_group(now, client_id, read);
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
