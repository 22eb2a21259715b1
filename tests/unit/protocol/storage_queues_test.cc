#include <gmock/gmock.h>

#include <thread>

#include "protocol/execution/storage_server.h"

namespace cidrel {
namespace {

using testing::ElementsAre;

// Keeps the payloads after its checkpoint. The result of an entry is its payload.
class RecordingApplication : public Application {
 public:
  void prefetch(const SharedBytes& payload) override { ASSERT_NE(payload, nullptr); }
  bool execute(const LogPoint& point, const SharedBytes& payload, Bytes* results) override {
    EXPECT_EQ(point.index, get_executed_index() + 1);
    if (point.index == blocked_index) return false;
    payloads.push_back(*payload);
    if (results != nullptr) *results += *payload;
    return true;
  }
  uint64_t get_wait_progress() const override { return wait_progress; }
  void commit(LogIndex index, View view) override {
    EXPECT_GT(index, committed_index);
    EXPECT_LE(index, get_executed_index());
    committed_index = index;
    commit_view = view;
  }
  void roll_back(LogIndex index) override {
    EXPECT_GE(index, committed_index);
    EXPECT_LT(index, get_executed_index());
    payloads.resize(index - checkpoint.point.index);
  }
  CheckpointPoint get_checkpoint() const override { return checkpoint; }
  void request_checkpoint() override {}
  Position get_commit_position() const override { return {10 * committed_index.value}; }
  bool has_space() const override { return is_space_available; }
  std::optional<Bytes> propose_control_payload() override { return std::nullopt; }
  StateDigest get_newest_digest() const override { return {.index = committed_index}; }
  void request_state_transfer(LogIndex, const std::vector<ReplicaIndex>&) override {}
  Result<MonotonicTime> poll(MonotonicTime) override { return poll_result; }
  std::optional<CheckpointPoint> get_transferred_checkpoint() const override {
    if (transferred_index <= committed_index) return std::nullopt;
    return CheckpointPoint{{.index = *transferred_index}};
  }
  std::optional<CheckpointPoint> take_transferred_checkpoint() override {
    if (!transferred_index) return std::nullopt;
    load_checkpoint(*std::exchange(transferred_index, std::nullopt));
    return checkpoint;
  }
  bool prepare_discard() override {
    ++preparation_count;
    return true;
  }
  void discard_state() override { load_checkpoint({}); }

  void load_checkpoint(LogIndex index) {
    checkpoint.point.index = committed_index = index;
    payloads.clear();
  }
  LogIndex get_executed_index() const { return checkpoint.point.index + payloads.size(); }

  CheckpointPoint checkpoint;
  std::vector<Bytes> payloads;
  LogIndex committed_index;
  View commit_view;
  LogIndex blocked_index;
  uint64_t wait_progress = 0;
  uint64_t preparation_count = 0;
  bool is_space_available = true;
  std::optional<LogIndex> transferred_index;
  Result<MonotonicTime> poll_result = kNever;
};

class StorageQueuesTest : public testing::Test {
 protected:
  void submit_entry(Bytes payload, bool needs_results = true) {
    client_.submit({.index = client_.get_submitted_index() + 1},
                   std::make_shared<const Bytes>(std::move(payload)), needs_results);
  }
  void submit_entries(std::initializer_list<Bytes> payloads) {
    for (const Bytes& payload : payloads) submit_entry(payload);
  }
  ExecutionOutcome poll_server() {
    client_.send_requests({});
    return server_.poll({});
  }
  bool execute_slice() {
    const bool has_advanced = poll_server().has_advanced;
    EXPECT_TRUE(client_.receive_events());
    return has_advanced;
  }
  void execute_all() {
    while (execute_slice()) continue;
  }
  std::vector<Bytes> collect_all_results() {
    std::vector<Bytes> results;
    while (client_.get_collected_index() < client_.get_executed_index()) {
      results.push_back(client_.collect_results());
    }
    return results;
  }

  RecordingApplication application_;
  std::function<void()> wake_client_ = [] {};
  StorageServer server_{application_, [this] { wake_client_(); }};
  StorageClient client_{server_.get_queues()};
};

TEST_F(StorageQueuesTest, CommitEndsThePreparationOfADiscard) {
  EXPECT_FALSE(client_.prepare_discard());
  execute_all();
  EXPECT_TRUE(client_.prepare_discard());
  application_.preparation_count = 0;
  submit_entry("a");
  client_.set_commit_point({1}, {});
  execute_all();
  EXPECT_EQ(application_.preparation_count, 0);
  EXPECT_FALSE(client_.prepare_discard());
  execute_all();
  EXPECT_TRUE(client_.prepare_discard());
}

TEST_F(StorageQueuesTest, StartsAtTheCheckpoint) {
  application_.load_checkpoint({7});
  StorageServer server(application_);
  const StorageClient client(server.get_queues());
  EXPECT_EQ(client.get_submitted_index(), LogIndex{7});
  EXPECT_EQ(client.get_executed_index(), LogIndex{7});
  EXPECT_EQ(client.get_final_index(), LogIndex{7});
  EXPECT_EQ(client.get_commit_position(), Position{70});
  EXPECT_EQ(client.get_summary().checkpoint.point.index, LogIndex{7});
  EXPECT_EQ(server.poll({}).wake_time, kNever);
}

TEST_F(StorageQueuesTest, ReturnsResultsOnlyOfEntriesThatNeedThem) {
  submit_entry("a");
  submit_entry("b", false);
  submit_entry("c");
  EXPECT_TRUE(execute_slice());
  EXPECT_FALSE(execute_slice());
  EXPECT_THAT(application_.payloads, ElementsAre("a", "b", "c"));
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "", "c"));
  EXPECT_EQ(client_.get_final_index(), LogIndex{0});
}

TEST_F(StorageQueuesTest, CommitsThroughTheLowerOfCommitPointAndExecutedIndex) {
  submit_entries({"a", "b"});
  client_.set_commit_point({1}, View{4});
  execute_all();
  EXPECT_EQ(client_.get_final_index(), LogIndex{1});
  EXPECT_EQ(client_.get_commit_position(), Position{10});

  client_.set_commit_point({3}, View{5});
  client_.set_commit_point({1}, View{6});  // The commit point never decreases.
  execute_all();
  EXPECT_EQ(client_.get_final_index(), LogIndex{2});
  submit_entry("c");
  execute_all();
  EXPECT_EQ(application_.committed_index, LogIndex{3});
  EXPECT_EQ(application_.commit_view, View{5});
}

TEST_F(StorageQueuesTest, AnnouncesResultsBeforeItCommits) {
  submit_entry("a");
  submit_entry("b", false);
  submit_entry("c");
  client_.set_commit_point({3}, {});
  std::vector<uint64_t> announced_indexes;
  wake_client_ = [&] {
    EXPECT_TRUE(client_.receive_events());
    if (application_.committed_index > LogIndex{0}) return;
    announced_indexes.push_back(client_.get_executed_index().value);
  };
  execute_slice();
  EXPECT_THAT(announced_indexes, ElementsAre(3));
}

TEST_F(StorageQueuesTest, BoundsTheBytesOfOneSlice) {
  submit_entries({Bytes(1 << 20, 'a'), Bytes(1 << 20, 'b')});
  execute_slice();
  EXPECT_EQ(client_.get_executed_index(), LogIndex{1});
  execute_slice();
  EXPECT_EQ(client_.get_executed_index(), LogIndex{2});
}

TEST_F(StorageQueuesTest, LimitsThePendingEntriesUntilTheResultsAreCollected) {
  const auto payload = std::make_shared<const Bytes>("first");
  client_.submit({.index = {1}}, payload, true);
  while (client_.has_capacity()) submit_entry("other");
  execute_all();
  EXPECT_FALSE(client_.has_capacity());
  EXPECT_EQ(client_.collect_results(), "first");
  EXPECT_TRUE(client_.has_capacity());
  EXPECT_EQ(payload.use_count(), 1);
}

TEST_F(StorageQueuesTest, RetriesABlockedEntryAndCommitsThoseBeforeIt) {
  application_.blocked_index = {2};
  application_.wait_progress = 9;
  submit_entries({"a", "b", "c"});
  client_.set_commit_point({3}, {});
  execute_all();
  EXPECT_TRUE(client_.is_blocked());
  EXPECT_EQ(client_.get_wait_progress(), 9);
  EXPECT_EQ(client_.get_final_index(), LogIndex{1});
  EXPECT_FALSE(execute_slice());

  application_.blocked_index = {};
  EXPECT_TRUE(execute_slice());
  EXPECT_FALSE(client_.is_blocked());
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "b", "c"));
}

TEST_F(StorageQueuesTest, RollBackDropsCollectedExecutedAndSubmittedEntries) {
  submit_entries({"a", "b"});
  execute_all();
  collect_all_results();
  submit_entry("c");
  execute_all();
  submit_entry("d");

  EXPECT_EQ(client_.roll_back({1}), 2);
  submit_entries({"x", "y"});
  execute_all();
  EXPECT_THAT(application_.payloads, ElementsAre("a", "x", "y"));
  EXPECT_THAT(collect_all_results(), ElementsAre("x", "y"));
}

TEST_F(StorageQueuesTest, RollBackKeepsUnexecutedEntriesThroughItsIndex) {
  application_.blocked_index = {2};
  submit_entries({"a", "b", "c"});
  execute_all();
  EXPECT_EQ(client_.roll_back({2}), 0);
  application_.blocked_index = {};
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "b"));
}

TEST_F(StorageQueuesTest, RestartsAtATransferredCheckpoint) {
  submit_entries({"a", "b"});
  client_.set_commit_point({1}, {});
  execute_all();
  EXPECT_FALSE(client_.adopt_transferred_checkpoint());
  application_.transferred_index = {5000};
  execute_all();
  ASSERT_TRUE(client_.adopt_transferred_checkpoint());
  EXPECT_EQ(client_.get_final_index(), LogIndex{5000});
  execute_all();
  EXPECT_THAT(client_.get_recent_digests(), ElementsAre(StateDigest{.index = {5000}}));
  submit_entry("c");
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("c"));
}

TEST_F(StorageQueuesTest, DiscardStateResetsTheCommitPoint) {
  submit_entries({"a", "b"});
  client_.set_commit_point({2}, {});
  execute_all();
  client_.discard_state();
  submit_entry("x");
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("x"));
  EXPECT_EQ(client_.get_final_index(), LogIndex{0});
  EXPECT_EQ(client_.get_commit_position(), Position{0});
}

TEST_F(StorageQueuesTest, DropsOnlyTheQueuedResultsThatWereRolledBack) {
  submit_entries({"a", "b", "c"});
  poll_server();
  client_.roll_back({1});
  submit_entries({"x", "y"});
  poll_server();
  client_.roll_back({2});
  submit_entry("z");
  ASSERT_TRUE(client_.receive_events());
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "x"));
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("z"));
}

TEST_F(StorageQueuesTest, CommitsThatOvertakeAnAdoptionAreNotExecutedAgain) {
  application_.transferred_index = {1};
  execute_all();
  submit_entry("a", false);
  submit_entry("b", false);
  submit_entry("speculative");
  client_.set_commit_point({2}, {});
  poll_server();
  ASSERT_TRUE(client_.adopt_transferred_checkpoint());
  submit_entry("b", false);
  submit_entry("c");
  execute_all();
  EXPECT_THAT(application_.payloads, ElementsAre("a", "b", "c"));
  EXPECT_THAT(collect_all_results(), ElementsAre("", "c"));
  EXPECT_EQ(client_.get_summary().checkpoint.point.index, LogIndex{1});
}

TEST_F(StorageQueuesTest, NeitherAnEarlierEventNorAFailureConfirmsADiscard) {
  submit_entry("a");
  poll_server();
  client_.discard_state();
  application_.poll_result = make_error("the sync failed");
  poll_server();
  EXPECT_EQ(client_.receive_events().get_error().message, "the sync failed");
  EXPECT_TRUE(client_.is_discarding());
  EXPECT_EQ(client_.get_executed_index(), LogIndex{0});
}

TEST_F(StorageQueuesTest, FullQueuesStopTheClientAndLoseNoRollback) {
  submit_entry("kept");
  uint64_t round_count = 0;
  for (; client_.has_capacity(); ++round_count) {
    ASSERT_LT(round_count, 10 * StorageClient::kMaxPendingEntries);
    submit_entry("dropped");
    poll_server();
    client_.roll_back({1});
  }
  execute_slice();
  execute_all();
  EXPECT_TRUE(client_.has_capacity());
  EXPECT_THAT(application_.payloads, ElementsAre("kept"));
  EXPECT_THAT(collect_all_results(), ElementsAre("kept"));
}

TEST_F(StorageQueuesTest, PublishesSpaceAndTheNewestDigests) {
  application_.is_space_available = false;
  for (LogIndex index{1}; index <= LogIndex{500}; ++index) {
    submit_entry("a");
    client_.set_commit_point(index, {});
    execute_all();
  }
  EXPECT_FALSE(client_.has_space());
  const std::deque<StateDigest>& digests = client_.get_recent_digests();
  EXPECT_THAT(digests.size(), testing::AllOf(testing::Gt(1), testing::Lt(500)));
  EXPECT_EQ(digests.back().index, LogIndex{500});
}

TEST_F(StorageQueuesTest, AnotherThreadExecutesAcrossRingWrapsAndRollBacks) {
  constexpr uint64_t kEntryCount = 20'000;
  constexpr uint64_t kRollBackInterval = 1'500;
  constexpr uint64_t kUncommittedCount = 100;
  std::jthread executor([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      if (!server_.poll({}).has_advanced) std::this_thread::yield();
    }
  });

  std::vector<Bytes> log;
  LogIndex commit_point;
  const auto check_results = [&] {
    client_.send_requests({});
    EXPECT_TRUE(client_.receive_events());
    while (client_.get_collected_index() < client_.get_executed_index()) {
      const Bytes& expected = log.at(client_.get_collected_index().value);
      EXPECT_EQ(client_.collect_results(), expected);
    }
    EXPECT_LE(client_.get_recent_digests().back().index, commit_point);
  };
  for (uint64_t sequence = 1; sequence <= kEntryCount; ++sequence) {
    for (check_results(); !client_.has_capacity(); check_results()) std::this_thread::yield();
    submit_entry(log.emplace_back(std::to_string(sequence)));
    if (log.size() > commit_point.value + kUncommittedCount) {
      client_.set_commit_point(++commit_point, {});
    }
    if (sequence % kRollBackInterval == 0) {
      client_.roll_back(commit_point);
      log.resize(commit_point.value);
    }
  }
  commit_point = {log.size()};
  for (; client_.get_final_index() < commit_point; std::this_thread::yield()) {
    client_.set_commit_point(commit_point, {});
    check_results();
  }
  executor = {};
  EXPECT_EQ(application_.payloads, log);
}

}  // namespace
}  // namespace cidrel
