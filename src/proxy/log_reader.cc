#include "proxy/log_reader.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/member_slot.h"
#include "history/types/history_read.h"
#include "state/client_words.h"

namespace cidrel {
namespace {

// A longer BLOCK is treated as unlimited, which avoids overflow.
constexpr uint64_t kMaxBlockMilliseconds = uint64_t{1} << 40;

// A bound on one poll, so that thousands of readers that wake together do not delay commits.
constexpr size_t kMaxReadersPerPoll = 8;

// Smaller pages gain too little from prefetching. The last limit is for all consumers together.
constexpr uint32_t kMinPrefetchedEntryCount = 500;
constexpr size_t kPrefetchDepth = 6;
constexpr size_t kMaxPrefetchCount = 18;

// A replica learns of a commit within about a round trip, so the first retries are quick.
constexpr Duration kFirstRetryDelay = 200us;
constexpr size_t kMaxRetryDoublings = 8;
constexpr size_t kAttemptsPerLaggingSource = 6;
// A download from the archive is polled often at first.
constexpr size_t kPromptLoadingAttempts = 20;
constexpr size_t kPromptLoadingDoublings = 5;
// Each replica has been asked by then, and about 25 ms have passed.
constexpr size_t kMaxSharedFeedAttempts = 8;
constexpr size_t kMaxActiveFetchCount = 6;
// A consumer that is fewer entries behind has further workers, and leaves the rest to the feeds.
constexpr uint64_t kNearTailEntryCount = 256;
constexpr size_t kMaxNearTailFetchCount = 10;
// A fetch of this age has stalled if its replica does not answer probes either.
constexpr Duration kStalledFetchAge = 50ms;
// A fetch is overdue after the request timeout divided by this, or later if recent ones were slow.
constexpr int kOverdueTimeoutDivisor = 5;
constexpr Duration kFetchDurationRetention = 1min;
// An overdue fetch may only be slow, and its replacement then shares the link with it.
constexpr uint64_t kMaxOverduePageBytes = kMaxHistoryPageBytes / 8;
// Each timeout during a call divides the size of the retry's page by this.
constexpr uint64_t kTimeoutPageDivisor = 8;
constexpr size_t kMaxPageLimitCount = 4096;
constexpr Duration kLearnerPollInterval = 5ms;
// A learner is tens of milliseconds behind, so a voter supplies up to this many entries that end a
// BLOCK. Under a higher load the learner supplies them, which bounds the traffic between zones.
constexpr uint64_t kMaxPromptEntryCount = 8;
// A learner that has failed, or lagged for a fetch's overdue age, is not asked for this long.
constexpr Duration kLearnerRetryDelay = 30s;

EncodedEntries::Reply make_reply_without_entries(ByteView bytes) {
  auto reply = std::make_shared<SharedReply>();
  reply->append_copy(bytes);
  return {std::move(reply)};
}

EncodedEntries::Reply encode_error(std::string_view code, std::string_view message) {
  Bytes reply;
  RespWriter(reply, RespVersion::kResp2).write_error(code, message);
  return make_reply_without_entries(reply);
}

// A replica that answered no call may store positions between `from` and the deniers'
// `oldest_position`.
Position find_oldest_position(Position from, Position oldest_position, const Submitter& submitter) {
  for (const ReplicaIndex source : submitter.list_read_sources()) {
    const Position reported_position = submitter.get_oldest_position(source);
    if (reported_position > from) oldest_position = std::min(oldest_position, reported_position);
  }
  return oldest_position;
}

constexpr std::string_view kEmptyArray = "*0\r\n";

}  // namespace

LogReader::LogReader(const ProxyOptions& options, const CommandTable& commands,
                     ConnectionTable& connections, PeerRpcClient& rpc_client,
                     TaskRunnerFactory& runner_factory, TailRequester tail_requester)
    : options_(options),
      commands_(commands),
      connections_(connections),
      rpc_client_(rpc_client),
      runner_factory_(runner_factory),
      tail_requester_(std::move(tail_requester)) {}

Status LogReader::prepare_read(Connection& connection, std::span<const ByteView> words) {
  Read read{.connection = &connection, .range = {.format = connection.format}};
  CIDREL_ASSIGN_OR_RETURN(read.range.from.value, parse_number("from", words[0], 1, kMaxInteger));
  CIDREL_ASSIGN_OR_RETURN(read.range.count, parse_number("count", words[1], 1, kMaxEntryCount));
  for (size_t index = 2; index < words.size(); ++index) {
    if (matches_keyword(words[index], "WITHTIME") && !read.range.has_time) {
      read.range.has_time = true;
    } else if (matches_keyword(words[index], "BLOCK") && index + 1 < words.size() &&
               read.block_duration == 0ns) {
      CIDREL_ASSIGN_OR_RETURN(const uint64_t milliseconds,
                              parse_number("BLOCK", words[++index], 0, kMaxInteger));
      read.block_duration = milliseconds == 0 || milliseconds > kMaxBlockMilliseconds
                                ? Duration::max()
                                : std::chrono::milliseconds(milliseconds);
    } else {
      return make_error("unexpected {}; usage: LOG.READ from count [BLOCK ms] [WITHTIME]",
                        quote_client_text(words[index]));
    }
  }
  // This replaces the entry of an earlier read whose LOG.TAIL failed.
  reads_[connection.client_id] = read;
  return {};
}

void LogReader::handle_tail(MonotonicTime now, Connection& connection, Position tail) {
  const ClientId client_id = connection.client_id;
  Read& read = reads_.at(client_id);
  Consumer& consumer = consumers_[client_id];
  const bool is_sequential = read.range.from == consumer.range_end;
  consumer.sequential_count = is_sequential ? consumer.sequential_count + 1 : 0;
  consumer.range_end = read.range.from + read.range.count;
  // A connection follows the log if it continues a reply, has reached the tail, or may block.
  if (read.range.from > tail) consumer.reply_end = read.range.from;
  read.may_use_feed = read.range.from == consumer.reply_end || read.block_duration != 0ns;
  if (read.range.from <= tail) {
    read.timeout_time = connection.log_read->arrival_time + options_.request_timeout;
    read.tail = tail;
    if (join_feed(now, client_id, read)) return;
    join_group(now, client_id, read);
    if (is_sequential) prefetch_pages(now, read.range, tail, consumer.sequential_count);
    return;
  }
  if (read.block_duration == 0ns)
    return finish_read(client_id, make_reply_without_entries(kEmptyArray));
  if (read.block_duration != Duration::max()) {
    read.block_end_time = std::min(read.block_end_time, now + read.block_duration);
  }
  read.is_blocked = true;
  last_quorum_time_ = now;
  blocked_positions_.emplace(read.range.from, client_id);
  block_end_times_.emplace(read.block_end_time, client_id);
}

void LogReader::limit_blocking(const Connection& connection, MonotonicTime time) {
  const auto entry = reads_.find(connection.client_id);
  if (entry == reads_.end() || entry->second.block_end_time <= time) return;
  auto& [client_id, read] = *entry;
  if (read.is_blocked) {
    block_end_times_.erase({read.block_end_time, client_id});
    block_end_times_.emplace(time, client_id);
  }
  read.block_end_time = time;
}

void LogReader::detach_connection(const Connection& connection) {
  erase_read(connection.client_id);
  consumers_.erase(connection.client_id);
}

void LogReader::erase_read(ClientId client_id) {
  auto node = reads_.extract(client_id);
  if (!node) return;
  Read& read = node.mapped();
  unblock_read(client_id, read);
  timeout_times_.erase({read.timeout_time, client_id});
  if (read.group) read.group->readers.erase(client_id);
}

void LogReader::drop_cached_pages() {
  for (const GroupPointer& group : std::exchange(prefetches_, {})) group->is_prefetch = false;
  open_groups_.clear();
  feeds_.clear();
  first_local_position_ = {};
}

void LogReader::unblock_read(ClientId client_id, Read& read) {
  blocked_positions_.erase({read.range.from, client_id});
  block_end_times_.erase({read.block_end_time, client_id});
  read.is_blocked = false;
}

MonotonicTime LogReader::poll(MonotonicTime now, const Submitter& submitter) {
  for (const GroupPointer& group : std::exchange(fetched_groups_, {}))
    handle_outcome(now, group, submitter);
  abandon_stalled_fetches(now, submitter);
  while (!prefetches_.empty() && prefetches_.front()->prefetch_expiry_time <= now) {
    const GroupPointer group = prefetches_.front();
    drop_prefetch(group);
  }
  deliver_replies(now);
  expire_feeds(now);
  expire_reads(now);
  const Position known_position = submitter.get_known_position();
  // Without a quorum the LOG.TAIL at the end of a BLOCK would be refused.
  const bool has_quorum = !has_blocked_readers() || submitter.has_quorum();
  if (has_quorum) last_quorum_time_ = now;
  const MonotonicTime quorum_deadline = last_quorum_time_ + options_.request_timeout;
  const bool has_requested_tail = wake_readers(now, known_position, has_quorum);
  if (now >= quorum_deadline) fail_blocked_readers();
  if (has_requested_tail || !answered_groups_.empty() ||
      (!blocked_positions_.empty() && blocked_positions_.begin()->first <= known_position)) {
    return now;  // Readers that wake together also fetch together.
  }

  MonotonicTime next_time = block_end_times_.empty() ? kNever : block_end_times_.begin()->first;
  if (!has_quorum && has_blocked_readers()) next_time = std::max(now, quorum_deadline);
  if (!timeout_times_.empty()) next_time = std::min(next_time, timeout_times_.begin()->first);
  next_time = std::min(
      {next_time, start_due_fetches(now, scheduled_feed_groups_, workers_.size(), submitter),
       start_due_fetches(now, scheduled_near_tail_groups_, kMaxNearTailFetchCount, submitter),
       start_due_fetches(now, scheduled_groups_, kMaxActiveFetchCount, submitter)});
  if (active_fetch_count_ > 0) next_time = std::min(next_time, now + kStalledFetchAge);
  return fetched_groups_.empty() ? next_time : now;
}

bool LogReader::wake_readers(MonotonicTime now, Position known_position, bool has_quorum) {
  bool has_requested_tail = false;
  for (size_t count = 0; count < kMaxReadersPerPoll && !blocked_positions_.empty(); ++count) {
    const bool has_entry = blocked_positions_.begin()->first <= known_position;
    if (!has_entry && (!has_quorum || block_end_times_.begin()->first > now)) break;
    const ClientId client_id =
        has_entry ? blocked_positions_.begin()->second : block_end_times_.begin()->second;
    Read& read = reads_.at(client_id);
    unblock_read(client_id, read);
    if (has_entry) {
      read.timeout_time = now + options_.request_timeout;
      read.tail = known_position;
      read.was_woken = true;
      if (!join_feed(now, client_id, read)) join_group(now, client_id, read);
    } else {
      // The known position may be stale, so only the log can confirm that the entry is absent.
      read.block_duration = 0ns;
      tail_requester_(*read.connection);
      has_requested_tail = true;
    }
  }
  return has_requested_tail;
}

void LogReader::fail_blocked_readers() {
  for (size_t count = 0; count < kMaxReadersPerPoll && has_blocked_readers(); ++count) {
    const std::string message = fmt::format(
        "the proxy has reached no quorum for {} ms, so it cannot tell whether position {} exists",
        options_.request_timeout / 1ms, blocked_positions_.begin()->first);
    finish_read(blocked_positions_.begin()->second, encode_error("TIMEOUT", message));
  }
}

void LogReader::expire_reads(MonotonicTime now) {
  while (!timeout_times_.empty() && timeout_times_.begin()->first <= now) {
    const ClientId client_id = timeout_times_.begin()->second;
    const Read& read = reads_.at(client_id);
    const std::string message =
        fmt::format("no replica served position {} within {} ms ({})", read.range.from,
                    options_.request_timeout / 1ms, read.group->failure);
    // The retry begins with a replica that may have a better path to the store.
    if (const auto& sources = read.group->loading_sources; !sources.empty())
      archive_source_ = (sources.back() + 1) % kMaxReplicas;
    // A page of the same size could outlast the timeout of every retry.
    if (std::ranges::count(workers_, read.group, &Worker::group) > 0)
      set_page_limit(read.range.from, read.group->max_page_bytes / kTimeoutPageDivisor);
    finish_read(client_id, encode_error("TIMEOUT", message));
  }
}

uint64_t LogReader::choose_page_bytes(const Group& group) const {
  if (connections_.is_buffer_memory_low()) return kMinPageBytes;
  // Each reader is charged for the page, and together they must stay far from the eviction limit.
  const size_t charge_count = group.is_feed ? 1 : std::max<size_t>(group.readers.size(), 1);
  uint64_t page_bytes = options_.max_client_buffer_bytes / 32 / charge_count;
  if (const auto limit = page_limits_.find(group.range.from); limit != page_limits_.end())
    page_bytes = std::min(page_bytes, limit->second);
  return std::clamp<uint64_t>(page_bytes, kMinPageBytes,
                              group.is_overdue ? kMaxOverduePageBytes : kMaxHistoryPageBytes);
}

void LogReader::set_page_limit(Position from, uint64_t max_bytes) {
  // Reads that no client continues leave their limits behind. A timeout restores one that is in
  // use.
  if (page_limits_.size() == kMaxPageLimitCount) page_limits_.clear();
  page_limits_[from] = max_bytes;
}

// Moves the limit of a completed page to the consumer's next one, and doubles it after a fast call.
// A page that has all of its entries ends the limit.
void LogReader::advance_page_limit(MonotonicTime now, const Group& group) {
  if (page_limits_.erase(group.range.from) == 0) return;
  const uint32_t entry_count = group.fetch->get_entry_count();
  const Position next = group.range.from + entry_count;
  if (entry_count == group.range.count || next > group.tail) return;
  const bool is_fast = now - group.start_time < options_.request_timeout / kOverdueTimeoutDivisor;
  set_page_limit(next, group.max_page_bytes * (is_fast ? 2 : 1));
}

void LogReader::add_reader(const GroupPointer& group, ClientId client_id, Read& read) {
  read.group = group;
  timeout_times_.emplace(read.timeout_time, client_id);
  group->tail = std::max(group->tail, read.tail);
  group->has_woken_reader |= read.was_woken;
  group->readers.insert(client_id);
}

void LogReader::join_group(MonotonicTime now, ClientId client_id, Read& read) {
  const bool is_near_tail = read.may_use_feed &&
                            read.tail < read.range.from + kNearTailEntryCount &&
                            read.range.from >= first_local_position_;
  const GroupPointer group = find_or_create_group(now, read.range, is_near_tail);
  add_reader(group, client_id, read);
  if (!group->is_prefetch) return;
  drop_prefetch(group);
  if (group->reply.bytes) answered_groups_.push_back(group);
}

LogReader::GroupPointer LogReader::find_or_create_group(MonotonicTime now,
                                                        const LogReadRange& range,
                                                        bool is_near_tail) {
  GroupPointer& group = open_groups_[range];
  if (!group) {
    group = std::make_shared<Group>();
    group->range = range;
    group->is_near_tail = is_near_tail;
    schedule_group(now, group);
  }
  return group;
}

// A range that ends at or before the tail has the same entries for every later reader.
void LogReader::prefetch_pages(MonotonicTime now, LogReadRange range, Position tail,
                               size_t sequential_count) {
  if (range.count < kMinPrefetchedEntryCount || connections_.is_buffer_memory_low()) return;
  // A reader that stops must not have caused much more download than it has read.
  const size_t max_depth = range.from < first_local_position_
                               ? std::min(kPrefetchDepth, sequential_count / 2)
                               : kPrefetchDepth;
  for (size_t depth = 0; depth < max_depth; ++depth) {
    // The pages share the link with the one that the reader waits for, and none may become overdue.
    if ((depth + 2) * fetch_duration_ > options_.request_timeout / kOverdueTimeoutDivisor) return;
    range.from = range.from + range.count;
    if (range.from + (range.count - 1) > tail || prefetches_.size() == kMaxPrefetchCount) return;
    if (open_groups_.contains(range)) continue;
    Group& group = *prefetches_.emplace_back(find_or_create_group(now, range));
    group.tail = tail;
    group.is_prefetch = true;
    group.prefetch_expiry_time = now + options_.request_timeout;
  }
}

// Afterwards the group lives only for the readers that it has.
void LogReader::drop_prefetch(const GroupPointer& group) {
  group->is_prefetch = false;
  open_groups_.erase(group->range);
  std::erase(prefetches_, group);
}

// It leaves time for a replacement.
Duration LogReader::compute_overdue_age(const Group& group) const {
  const Duration min_age = options_.request_timeout / kOverdueTimeoutDivisor;
  const Duration expected_duration = group.is_overdue ? fetch_duration_ / 8 : fetch_duration_;
  return min_age + std::min(2 * expected_duration, 2 * min_age);
}

bool LogReader::is_responsive(ReplicaIndex source, const Submitter& submitter) const {
  return !contains_replica(unresponsive_sources_, source) && submitter.is_reachable(source);
}

// A call cannot be interrupted, so its readers move to a new group. Lost probes move them only
// once, because they must not keep a slow fetch, such as one from the archive, from ever
// completing. An overdue call moves them for as long as another source is responsive.
void LogReader::abandon_stalled_fetches(MonotonicTime now, const Submitter& submitter) {
  if (active_fetch_count_ == 0) return;
  const auto is_alternative = [&](ReplicaIndex source) { return is_responsive(source, submitter); };
  for (Worker& worker : workers_) {
    if (!worker.group || now < worker.start_time + kStalledFetchAge) continue;
    const bool is_overdue = now >= worker.start_time + compute_overdue_age(*worker.group);
    if (worker.source == kLearnerIndex) {
      if (!is_overdue) continue;
      learner_retry_time_ = std::max(learner_retry_time_, now + kLearnerRetryDelay);
    } else {
      if (is_overdue) unresponsive_sources_ |= get_mask(worker.source);
      if ((worker.group->is_replacement || submitter.is_reachable(worker.source)) &&
          !(is_overdue && std::ranges::any_of(submitter.list_read_sources(), is_alternative))) {
        continue;
      }
    }
    const GroupPointer group = worker.group;
    detach_group(worker);
    if (group->is_prefetch) drop_prefetch(group);
    const auto replacement =
        std::make_shared<Group>(Group{.range = group->range,
                                      .tail = group->tail,
                                      .readers = std::exchange(group->readers, {}),
                                      .is_replacement = true,
                                      .is_overdue = is_overdue,
                                      .is_feed = group->is_feed,
                                      .is_near_tail = group->is_near_tail});
    replace_feed_group(group, replacement);
    for (const ClientId client_id : replacement->readers) reads_.at(client_id).group = replacement;
    schedule_group(now, replacement);
  }
}

// A replica that the proxy hears only through a relay is left out, if a majority remains. So is one
// whose calls fail, and whose replies to probes show that it has trimmed the position.
std::vector<ReplicaIndex> LogReader::list_required_deniers(const Group& group,
                                                           const Submitter& submitter) const {
  std::vector<ReplicaIndex> sources = submitter.list_read_sources();
  if (!submitter.has_quorum() || sources.size() < submitter.get_majority()) return {};
  std::vector<ReplicaIndex> direct_sources = sources;
  std::erase_if(direct_sources, [&](ReplicaIndex source) {
    if (contains_replica(unresponsive_sources_, source) && !submitter.is_reachable(source))
      return true;
    return contains_replica(unresponsive_sources_ | group.failed_sources, source) &&
           group.range.from < submitter.get_oldest_position(source) &&
           group.fetch->get_archive_failure().empty();
  });
  return direct_sources.size() >= submitter.get_majority() ? direct_sources : sources;
}

// A call that hangs keeps its thread. So if the first of `sources` is responsive, this removes each
// unresponsive one that has a running call, unless that is overdue and the replica answers probes.
// An overdue call counts even if it has been abandoned, since it may be the replica's only one.
void LogReader::limit_unresponsive_calls(MonotonicTime now, const Submitter& submitter,
                                         std::vector<ReplicaIndex>& sources) {
  if (sources.empty() || !is_responsive(sources.front(), submitter)) return;
  for (const Worker& worker : workers_) {
    if (!worker.is_busy || worker.source == kLearnerIndex ||
        is_responsive(worker.source, submitter))
      continue;
    const bool is_overdue = now >= worker.start_time + compute_overdue_age({});
    if (is_overdue) unresponsive_sources_ |= get_mask(worker.source);
    if (!is_overdue || !submitter.is_reachable(worker.source)) std::erase(sources, worker.source);
  }
}

void LogReader::detach_group(Worker& worker) {
  if (std::exchange(worker.group, nullptr)) --active_fetch_count_;
}

void LogReader::schedule_group(MonotonicTime time, const GroupPointer& group) {
  GroupSchedule& schedule = group->is_feed        ? scheduled_feed_groups_
                            : group->is_near_tail ? scheduled_near_tail_groups_
                                                  : scheduled_groups_;
  schedule.emplace(time, group);
}

MonotonicTime LogReader::start_due_fetches(MonotonicTime now, GroupSchedule& schedule,
                                           size_t max_active_count, const Submitter& submitter) {
  while (!schedule.empty() && active_fetch_count_ < max_active_count) {
    const auto worker = std::ranges::find(workers_, false, &Worker::is_busy);
    if (worker == workers_.end()) break;
    if (schedule.begin()->first > now) return schedule.begin()->first;
    start_fetch(now, schedule.extract(schedule.begin()).mapped(), *worker, submitter);
  }
  return kNever;
}

// A replica that has begun a download is polled until that ends, since another one would start
// over. After half of the timeout, a second replica downloads the range too.
ReplicaIndex LogReader::choose_source(MonotonicTime now, const Group& group,
                                      std::vector<ReplicaIndex> sources) {
  std::vector<ReplicaIndex> polled = group.loading_sources;
  // Each call to a replica that limit_unresponsive_calls() has removed would keep a worker.
  std::erase_if(polled,
                [&](ReplicaIndex source) { return std::ranges::count(sources, source) == 0; });
  if (polled.size() == 1) std::erase(sources, polled.front());
  if (polled.empty() ||
      (polled.size() == 1 && now >= group.second_download_time && !sources.empty()))
    polled.push_back(sources[group.source_offset % sources.size()]);
  return polled[group.attempt_count % polled.size()];
}

void LogReader::start_fetch(MonotonicTime now, const GroupPointer& group, Worker& worker,
                            const Submitter& submitter) {
  if (!group->is_prefetch) {
    const auto entry = open_groups_.find(group->range);
    if (entry != open_groups_.end() && entry->second == group) open_groups_.erase(entry);
    if (group->readers.empty()) return;
  }
  if (!group->fetch) {
    group->first_start_time = now;
    group->max_page_bytes = choose_page_bytes(*group);
    group->fetch = std::make_unique<LogFetch>(group->range, group->tail, group->max_page_bytes);
  }
  std::vector<ReplicaIndex> sources = submitter.list_read_sources();
  // The nearest replica changes often, and each would download the same blocks.
  if (group->range.from < first_local_position_) {
    std::ranges::sort(sources, {}, [&](ReplicaIndex replica) {
      return std::pair(!submitter.is_reachable(replica),
                       (replica + kMaxReplicas - archive_source_) % kMaxReplicas);
    });
  }
  std::ranges::stable_partition(
      sources, [&](ReplicaIndex replica) { return is_responsive(replica, submitter); });
  limit_unresponsive_calls(now, submitter, sources);
  group->quorum_sources = list_required_deniers(*group, submitter);
  group->start_time = kNever;
  // Lost probes do not abandon a replacement's call, so it must not begin while the proxy is
  // partitioned.
  if (sources.empty() || (group->is_replacement && !submitter.is_reachable(sources.front()))) {
    group->outcome = LogFetch::Outcome::kFailed;
    fetched_groups_.push_back(group);
    return;
  }
  group->skips_learner = !can_ask_learner(now, *group);
  const ReplicaIndex source =
      group->skips_learner ? choose_source(now, *group, std::move(sources)) : kLearnerIndex;
  const bool is_live = group->is_feed || group->is_near_tail;
  std::unique_ptr<TaskRunner>& runner = is_live ? worker.feed_runner : worker.runner;
  if (!runner) {
    runner = runner_factory_.create_runner(
        "log-read", is_live ? TaskPriority::kLookup : TaskPriority::kBackground);
  }
  worker.is_busy = true;
  worker.group = group;
  worker.source = group->source = source;
  worker.start_time = group->start_time = now;
  ++active_fetch_count_;
  runner->submit(
      [this, group, source] {
        group->outcome = group->fetch->fetch_page(rpc_client_, source, commands_);
      },
      [this, group, &worker] {
        worker.is_busy = false;
        detach_group(worker);
        fetched_groups_.push_back(group);
      });
}

bool LogReader::can_ask_learner(MonotonicTime now, const Group& group) const {
  return now >= learner_retry_time_ && !group.skips_learner && !group.is_replacement &&
         group.range.from >= first_local_position_;
}

// Only the voters decide that a range is trimmed or unreadable.
void LogReader::retry_learner_fetch(MonotonicTime now, const GroupPointer& group) {
  const bool is_lagging = group->outcome == LogFetch::Outcome::kLagging;
  const bool is_prompt = is_lagging && group->has_woken_reader &&
                         group->tail < group->range.from + kMaxPromptEntryCount;
  if (is_lagging && !is_prompt && now < group->first_start_time + compute_overdue_age(*group))
    return schedule_group(now + kLearnerPollInterval, group);
  CIDREL_PROBE("proxy.learner_source_skipped");
  if ((is_lagging && !is_prompt) || group->outcome == LogFetch::Outcome::kFailed)
    learner_retry_time_ = std::max(learner_retry_time_, now + kLearnerRetryDelay);
  group->skips_learner = true;
  group->fetch.reset();
  schedule_group(now, group);
}

void LogReader::handle_outcome(MonotonicTime now, const GroupPointer& group,
                               const Submitter& submitter) {
  if (group->source == kLearnerIndex && group->start_time != kNever) {
    if (group->outcome != LogFetch::Outcome::kComplete) return retry_learner_fetch(now, group);
    ++learner_page_count_;
  }
  LogFetch& fetch = *group->fetch;
  if (group->outcome != LogFetch::Outcome::kFailed) {
    group->failed_sources &= ~get_mask(group->source);
    unresponsive_sources_ &= ~get_mask(group->source);
    if (now >= fetch_duration_expiry_time_) fetch_duration_ = {};
    if (const Duration duration = now - group->start_time; duration >= fetch_duration_ / 2) {
      fetch_duration_ = std::max(duration, fetch_duration_ * 7 / 8);
      fetch_duration_expiry_time_ = now + kFetchDurationRetention;
    }
  } else if (group->start_time != kNever) {
    group->failed_sources |= get_mask(group->source);
    if (!submitter.is_reachable(group->source)) unresponsive_sources_ |= get_mask(group->source);
  }
  const bool is_loading = group->outcome == LogFetch::Outcome::kLoading;
  const bool is_known_archived = group->range.from < first_local_position_;
  if (is_loading)
    first_local_position_ = std::max(first_local_position_, fetch.get_first_local_position());
  std::vector<ReplicaIndex>& loading_sources = group->loading_sources;
  const bool is_fallback =
      group->source_offset > 0 || (!loading_sources.empty() && loading_sources[0] != group->source);
  if (!is_loading) {
    std::erase(loading_sources, group->source);
  } else if (std::ranges::count(loading_sources, group->source) == 0) {
    loading_sources.push_back(group->source);
    group->second_download_time =
        std::min(group->second_download_time, now + options_.request_timeout / 2);
  }
  if (is_known_archived ? group->outcome == LogFetch::Outcome::kComplete && is_fallback
                        : group->range.from < first_local_position_) {
    archive_source_ = group->source;
    group->source_offset = 0;
  }
  const auto build_reply = [&] {
    return fetch.get_entries().build_reply(group->range.from, group->range.count, SIZE_MAX);
  };
  if (group->is_prefetch && group->outcome == LogFetch::Outcome::kComplete) {
    group->reply = build_reply();
    return;
  }
  if (group->is_prefetch) return drop_prefetch(group);
  if (group->readers.empty()) return;
  const size_t attempt_count = ++group->attempt_count;
  if (!is_loading && (group->outcome != LogFetch::Outcome::kLagging ||
                      attempt_count % kAttemptsPerLaggingSource == 0)) {
    ++group->source_offset;
  }
  const bool is_denied = fetch.is_denied_by(group->quorum_sources);
  if (group->outcome == LogFetch::Outcome::kComplete) {
    if (!group->is_feed) group->reply = build_reply();
    advance_page_limit(now, *group);
  } else if (is_denied && fetch.get_oldest_position() && fetch.get_archive_failure().empty()) {
    group->reply = encode_error(
        "TRIMMED", fmt::format("the oldest stored position is {}, which is after the requested one",
                               find_oldest_position(group->range.from, *fetch.get_oldest_position(),
                                                    submitter)));
  } else if (is_denied && !fetch.get_archive_failure().empty()) {
    group->reply = encode_error("ERR", fmt::format("no replica can read position {}: {}",
                                                   group->range.from, fetch.get_archive_failure()));
  } else {
    group->failure = fetch.get_failure();
    if (group->is_feed && (is_loading || (attempt_count >= kMaxSharedFeedAttempts &&
                                          group->outcome != LogFetch::Outcome::kLagging))) {
      release_feed_readers(now, group);
    }
    const size_t doublings =
        std::min(attempt_count - 1, is_loading && attempt_count < kPromptLoadingAttempts
                                        ? kPromptLoadingDoublings
                                        : kMaxRetryDoublings);
    schedule_group(now + kFirstRetryDelay * (1 << doublings), group);
    return;
  }
  if (group->is_feed) extend_feed(group);
  answered_groups_.push_back(group);
}

void LogReader::deliver_replies(MonotonicTime now) {
  for (size_t count = 0; count < kMaxReadersPerPoll && !answered_groups_.empty(); ++count) {
    Group& group = *answered_groups_.front();
    if (group.readers.empty()) {
      answered_groups_.pop_front();
      continue;
    }
    const ClientId client_id = group.readers.extract(group.readers.begin()).value();
    Read& read = reads_.at(client_id);
    const bool has_failed = group.outcome != LogFetch::Outcome::kComplete;
    if (!group.is_feed || (has_failed && read.range.from == group.range.from)) {
      finish_read(client_id, group.reply);
    } else if (has_failed || !join_feed(now, client_id, read)) {
      join_group(now, client_id, read);
    }
  }
}

void LogReader::finish_read(ClientId client_id, const EncodedEntries::Reply& reply) {
  const Read& read = reads_.at(client_id);
  Connection& connection = *read.connection;
  if (reply.entry_count > 0) consumers_[client_id].reply_end = read.range.from + reply.entry_count;
  entry_count_ += reply.entry_count;
  erase_read(client_id);
  connections_.finish_log_read(connection, reply.bytes);
}

void LogReader::report_metrics(MetricSink& sink) const {
  sink.add_gauge({"proxy_blocked_readers", "LOG.READ commands that wait for an entry."},
                 static_cast<double>(blocked_positions_.size()));
  sink.add_counter({"proxy_log_entries_total", "Entries that LOG.READ returned."}, entry_count_);
  sink.add_counter({"proxy_learner_pages_total", "Pages for LOG.READ that a learner supplied."},
                   learner_page_count_);
}

}  // namespace cidrel
