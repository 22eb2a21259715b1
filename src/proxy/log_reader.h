#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>

#include "base/task_runner.h"
#include "protocol/client/submitter.h"
#include "proxy/connection_table.h"
#include "proxy/log_fetch.h"

namespace cidrel {

// Serves LOG.READ once its LOG.TAIL has committed (journal/log-read.md).
//
// A blocked reader is an entry in two ordered sets; it wakes when the submitter's known position
// reaches it. Readers that wait for the same range share one fetch. A few background threads fetch
// and encode, and none of them ever waits for a commit. For a consumer that is catching up, they
// fetch its next pages in parallel. A fetch can block for seconds, so no timeout waits for one.
//
// Consumers at the tail share a feed: one sequence of fetches, whose entries are encoded once. A
// consumer that is ahead of a lagging feed begins another one.
class LogReader {
 public:
  // Orders the LOG.TAIL of the connection's `log_read` again, which leads to handle_tail().
  using TailRequester = std::function<void(Connection&)>;

  LogReader(const ProxyOptions& options, const CommandTable& commands, ConnectionTable& connections,
            PeerRpcClient& rpc_client, TaskRunnerFactory& runner_factory,
            TailRequester tail_requester);

  // Parses the `words` after the command's name. Unless it fails, the caller then orders a LOG.TAIL
  // as `connection.log_read`.
  Status prepare_read(Connection& connection, std::span<const ByteView> words);
  void handle_tail(MonotonicTime now, Connection& connection, Position tail);
  // Makes the connection's BLOCK, if any, end by `time`.
  void limit_blocking(const Connection& connection, MonotonicTime time);
  void detach_connection(const Connection& connection);
  // For a change of the log, once every connection has been detached.
  void drop_cached_pages();

  // Whether to ask kLearnerIndex before the voters.
  void set_uses_learner(bool uses_learner) {
    learner_retry_time_ = uses_learner ? MonotonicTime::min() : kNever;
  }

  bool has_blocked_readers() const { return !blocked_positions_.empty(); }
  MonotonicTime poll(MonotonicTime now, const Submitter& submitter);
  void report_metrics(MetricSink& sink) const;

 private:
  using ClientId = uint64_t;

  static constexpr uint32_t kMaxEntryCount = 10'000;
  static constexpr uint64_t kMinPageBytes = uint64_t{16} << 10;

  struct Group {
    LogReadRange range;
    Position tail;
    MonotonicTime prefetch_expiry_time;
    std::set<ClientId> readers;
    std::string failure = "no replica has answered";
    bool is_prefetch = false;       // No reader has asked for the range yet.
    bool is_replacement = false;    // Of a group whose fetch has stalled.
    bool is_overdue = false;        // That fetch was overdue, so this one takes a smaller page.
    bool is_feed = false;           // It extends a feed, and its readers have their own ranges.
    bool is_near_tail = false;      // Its first reader lacked only a few entries.
    bool skips_learner = false;     // The learner could not supply the range.
    bool has_woken_reader = false;  // One that has waited in BLOCK.
    // The rest is set by the first fetch.
    std::unique_ptr<LogFetch> fetch;
    MonotonicTime first_start_time;
    uint64_t max_page_bytes = 0;
    LogFetch::Outcome outcome = LogFetch::Outcome::kFailed;
    size_t attempt_count = 0;
    size_t source_offset = 0;
    ReplicaMask failed_sources = 0;             // Their last call has failed.
    ReplicaIndex source = 0;                    // Of the last attempt.
    std::vector<ReplicaIndex> quorum_sources;   // Who must deny the range. Empty without a quorum.
    MonotonicTime start_time;                   // Of the last attempt, or kNever without a call.
    std::vector<ReplicaIndex> loading_sources;  // Those that download the range from the archive.
    MonotonicTime second_download_time = kNever;
    EncodedEntries::Reply reply;
  };
  using GroupPointer = std::shared_ptr<Group>;
  using GroupSchedule = std::multimap<MonotonicTime, GroupPointer>;  // By the next attempt.
  struct Read {
    Connection* connection = nullptr;
    LogReadRange range;
    Duration block_duration{};
    MonotonicTime block_end_time = kNever;
    bool is_blocked = false;
    bool was_woken = false;
    GroupPointer group;
    MonotonicTime timeout_time;  // While it has a group.
    Position tail;               // Likewise.
    bool may_use_feed = false;
  };
  struct Consumer {
    Position range_end;           // Follows the range of the last read.
    Position reply_end;           // Follows the last entry that it was sent.
    size_t sequential_count = 0;  // Of the reads that began at `range_end`.
  };
  struct Feed {
    EncodedEntries entries;
    GroupPointer group;  // It fetches the next entries.
    MonotonicTime next_fetch_time;
    MonotonicTime last_use_time;
    // Until then, it lacks only recent entries, so readers that are ahead of it wait for it.
    MonotonicTime live_end_time = MonotonicTime::min();
  };
  // The key has LogReadRange::has_time. Among equal keys, a later feed began at a later position.
  using FeedMap = std::multimap<std::pair<bool, RespFormat>, Feed>;
  struct Worker {
    bool is_busy = false;
    GroupPointer group;  // Null while idle, and once the running fetch has been abandoned.
    ReplicaIndex source = 0;
    MonotonicTime start_time;
    std::unique_ptr<TaskRunner> runner;
    std::unique_ptr<TaskRunner> feed_runner;  // At a higher priority.
  };

  void unblock_read(ClientId client_id, Read& read);
  // Returns whether it has requested a LOG.TAIL.
  bool wake_readers(MonotonicTime now, Position known_position, bool has_quorum);
  void fail_blocked_readers();
  void expire_reads(MonotonicTime now);
  uint64_t choose_page_bytes(const Group& group) const;
  void set_page_limit(Position from, uint64_t max_bytes);
  void advance_page_limit(MonotonicTime now, const Group& group);
  FeedMap::iterator find_feed(const GroupPointer& group);
  // Returns the feed that serves `read`, which may be a new one, or null.
  Feed* choose_feed(MonotonicTime now, const Read& read);
  uint64_t choose_feed_reply_bytes(MonotonicTime now);
  // Answers the read, or adds it to the feed's group. Returns false if it needs its own group.
  bool join_feed(MonotonicTime now, ClientId client_id, Read& read);
  void replace_feed_group(const GroupPointer& group, const GroupPointer& replacement);
  void extend_feed(const GroupPointer& group);
  // Gives their own groups to the readers of a feed's `group` that begin at another position.
  void release_feed_readers(MonotonicTime now, const GroupPointer& group);
  void expire_feeds(MonotonicTime now);
  void add_reader(const GroupPointer& group, ClientId client_id, Read& read);
  void join_group(MonotonicTime now, ClientId client_id, Read& read);
  GroupPointer find_or_create_group(MonotonicTime now, const LogReadRange& range,
                                    bool is_near_tail = false);
  void prefetch_pages(MonotonicTime now, LogReadRange range, Position tail,
                      size_t sequential_count);
  void drop_prefetch(const GroupPointer& group);
  Duration compute_overdue_age(const Group& group) const;
  bool is_responsive(ReplicaIndex source, const Submitter& submitter) const;
  void abandon_stalled_fetches(MonotonicTime now, const Submitter& submitter);
  std::vector<ReplicaIndex> list_required_deniers(const Group& group,
                                                  const Submitter& submitter) const;
  void limit_unresponsive_calls(MonotonicTime now, const Submitter& submitter,
                                std::vector<ReplicaIndex>& sources);
  void detach_group(Worker& worker);
  void schedule_group(MonotonicTime time, const GroupPointer& group);
  // Returns when the next one is due, unless it waits for a worker.
  MonotonicTime start_due_fetches(MonotonicTime now, GroupSchedule& schedule,
                                  size_t max_active_count, const Submitter& submitter);
  static ReplicaIndex choose_source(MonotonicTime now, const Group& group,
                                    std::vector<ReplicaIndex> sources);
  void start_fetch(MonotonicTime now, const GroupPointer& group, Worker& worker,
                   const Submitter& submitter);
  bool can_ask_learner(MonotonicTime now, const Group& group) const;
  void retry_learner_fetch(MonotonicTime now, const GroupPointer& group);
  void handle_outcome(MonotonicTime now, const GroupPointer& group, const Submitter& submitter);
  void deliver_replies(MonotonicTime now);
  void finish_read(ClientId client_id, const EncodedEntries::Reply& reply);
  void erase_read(ClientId client_id);

  const ProxyOptions options_;
  const CommandTable& commands_;
  ConnectionTable& connections_;
  PeerRpcClient& rpc_client_;
  TaskRunnerFactory& runner_factory_;
  TailRequester tail_requester_;

  std::map<ClientId, Read> reads_;
  std::map<ClientId, Consumer> consumers_;
  FeedMap feeds_;
  size_t peak_read_count_ = 0;  // The highest size of `reads_`, until the next time.
  MonotonicTime peak_expiry_time_;
  std::set<std::pair<Position, ClientId>> blocked_positions_;
  std::set<std::pair<MonotonicTime, ClientId>> block_end_times_;
  std::set<std::pair<MonotonicTime, ClientId>> timeout_times_;
  std::map<LogReadRange, GroupPointer> open_groups_;  // Those that a reader may join.
  std::vector<GroupPointer> prefetches_;              // The oldest first.
  GroupSchedule scheduled_groups_;
  GroupSchedule scheduled_feed_groups_;  // They do not wait for consumers that are catching up.
  GroupSchedule scheduled_near_tail_groups_;  // Nor do these.
  std::vector<GroupPointer> fetched_groups_;
  std::deque<GroupPointer> answered_groups_;
  // The maximum bytes of the next page from each position, after a read has timed out in a call.
  std::map<Position, uint64_t> page_limits_;
  // Reads before this position come from the archive, and go to `archive_source_` first.
  Position first_local_position_;
  ReplicaIndex archive_source_ = 0;
  // A replica is among them from an overdue call until one that it answers, and is asked last.
  ReplicaMask unresponsive_sources_ = 0;
  Duration fetch_duration_{};  // Of the slowest recent calls that were answered.
  MonotonicTime fetch_duration_expiry_time_;
  MonotonicTime last_quorum_time_;
  MonotonicTime learner_retry_time_ = kNever;
  uint64_t entry_count_ = 0;
  uint64_t learner_page_count_ = 0;
  size_t active_fetch_count_ = 0;   // The workers that have a `group`.
  std::array<Worker, 16> workers_;  // An abandoned fetch keeps its thread until its call times out.
};

}  // namespace cidrel
