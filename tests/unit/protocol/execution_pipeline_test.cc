#include "protocol/execution_pipeline.h"

#include <gmock/gmock.h>

#include <thread>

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
  std::optional<CheckpointPoint> take_transferred_checkpoint() override {
    if (!transferred_index) return std::nullopt;
    load_checkpoint(*std::exchange(transferred_index, std::nullopt));
    return checkpoint;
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
  bool is_space_available = true;
  std::optional<LogIndex> transferred_index;
};

class ExecutionPipelineTest : public testing::Test {
 protected:
  void submit_entry(Bytes payload, bool needs_results = true) {
    pipeline_.submit({.index = pipeline_.get_submitted_index() + 1},
                     std::make_shared<const Bytes>(std::move(payload)), needs_results);
  }
  void submit_entries(std::initializer_list<Bytes> payloads) {
    for (const Bytes& payload : payloads) submit_entry(payload);
  }
  bool execute_slice() {
    const std::lock_guard lock(mutex_);
    return pipeline_.execute_slice();
  }
  void execute_all() {
    while (pipeline_.has_work()) execute_slice();
  }
  std::vector<Bytes> collect_all_results() {
    std::vector<Bytes> results;
    while (pipeline_.get_collected_index() < pipeline_.get_executed_index()) {
      results.push_back(pipeline_.collect_results());
    }
    return results;
  }

  RecordingApplication application_;
  HandoffMutex mutex_;
  ExecutionPipeline pipeline_{application_, mutex_};
};

TEST_F(ExecutionPipelineTest, StartsAtTheCheckpoint) {
  application_.load_checkpoint({7});
  ExecutionPipeline pipeline(application_, mutex_);
  EXPECT_EQ(pipeline.get_submitted_index(), LogIndex{7});
  EXPECT_EQ(pipeline.get_executed_index(), LogIndex{7});
  EXPECT_EQ(pipeline.get_final_index(), LogIndex{7});
  EXPECT_EQ(pipeline.get_commit_position(), Position{70});
  EXPECT_EQ(pipeline.get_summary().checkpoint.point.index, LogIndex{7});
  EXPECT_FALSE(pipeline.has_work());
}

TEST_F(ExecutionPipelineTest, ReturnsResultsOnlyOfEntriesThatNeedThem) {
  submit_entry("a");
  submit_entry("b", false);
  submit_entry("c");
  EXPECT_TRUE(execute_slice());
  EXPECT_FALSE(execute_slice());
  EXPECT_THAT(application_.payloads, ElementsAre("a", "b", "c"));
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "", "c"));
  EXPECT_EQ(pipeline_.get_final_index(), LogIndex{0});
}

TEST_F(ExecutionPipelineTest, CommitsThroughTheLowerOfCommitPointAndExecutedIndex) {
  submit_entries({"a", "b"});
  pipeline_.set_commit_point({1}, View{4});
  execute_all();
  EXPECT_EQ(pipeline_.get_final_index(), LogIndex{1});
  EXPECT_EQ(pipeline_.get_commit_position(), Position{10});

  pipeline_.set_commit_point({3}, View{5});
  pipeline_.set_commit_point({1}, View{6});  // The commit point never decreases.
  execute_all();
  EXPECT_EQ(pipeline_.get_final_index(), LogIndex{2});
  submit_entry("c");
  execute_all();
  EXPECT_EQ(application_.committed_index, LogIndex{3});
  EXPECT_EQ(application_.commit_view, View{5});
}

TEST_F(ExecutionPipelineTest, AnnouncesEachResultBeforeItCommits) {
  submit_entry("a");
  submit_entry("b", false);
  submit_entry("c");
  pipeline_.set_commit_point({3}, {});
  std::vector<uint64_t> announced_indexes;
  const std::lock_guard lock(mutex_);
  pipeline_.execute_slice([&] {
    announced_indexes.push_back(pipeline_.get_executed_index().value);
    EXPECT_EQ(application_.committed_index, LogIndex{0});
  });
  EXPECT_THAT(announced_indexes, ElementsAre(1, 3));
}

TEST_F(ExecutionPipelineTest, BoundsTheBytesOfOneSlice) {
  submit_entries({Bytes(1 << 20, 'a'), Bytes(1 << 20, 'b')});
  execute_slice();
  EXPECT_EQ(pipeline_.get_executed_index(), LogIndex{1});
  EXPECT_TRUE(pipeline_.has_work());
}

TEST_F(ExecutionPipelineTest, HoldsASlotAndItsPayloadUntilTheResultsAreCollected) {
  const auto payload = std::make_shared<const Bytes>("first");
  pipeline_.submit({.index = {1}}, payload, true);
  while (pipeline_.has_capacity()) submit_entry("other");
  execute_all();
  EXPECT_FALSE(pipeline_.has_capacity());
  EXPECT_EQ(pipeline_.collect_results(), "first");
  EXPECT_TRUE(pipeline_.has_capacity());
  EXPECT_EQ(payload.use_count(), 1);
}

TEST_F(ExecutionPipelineTest, RetriesABlockedEntryAndCommitsThoseBeforeIt) {
  application_.blocked_index = {2};
  application_.wait_progress = 9;
  submit_entries({"a", "b", "c"});
  pipeline_.set_commit_point({3}, {});
  execute_all();
  EXPECT_TRUE(pipeline_.is_blocked());
  EXPECT_EQ(pipeline_.get_wait_progress(), 9);
  EXPECT_EQ(pipeline_.get_final_index(), LogIndex{1});
  EXPECT_FALSE(execute_slice());

  application_.blocked_index = {};
  EXPECT_TRUE(execute_slice());
  EXPECT_FALSE(pipeline_.is_blocked());
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "b", "c"));
}

TEST_F(ExecutionPipelineTest, RollBackDropsCollectedExecutedAndSubmittedEntries) {
  submit_entries({"a", "b"});
  execute_all();
  collect_all_results();
  submit_entry("c");
  execute_all();
  submit_entry("d");

  EXPECT_EQ(pipeline_.roll_back({1}), 2);
  EXPECT_FALSE(pipeline_.has_work());
  submit_entries({"x", "y"});
  execute_all();
  EXPECT_THAT(application_.payloads, ElementsAre("a", "x", "y"));
  EXPECT_THAT(collect_all_results(), ElementsAre("x", "y"));
}

TEST_F(ExecutionPipelineTest, RollBackKeepsUnexecutedEntriesThroughItsIndex) {
  application_.blocked_index = {2};
  submit_entries({"a", "b", "c"});
  execute_all();
  EXPECT_EQ(pipeline_.roll_back({2}), 0);
  application_.blocked_index = {};
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("a", "b"));
}

TEST_F(ExecutionPipelineTest, RestartsAtATransferredCheckpoint) {
  submit_entries({"a", "b"});
  pipeline_.set_commit_point({1}, {});
  execute_all();
  EXPECT_FALSE(pipeline_.try_take_transferred_checkpoint());
  application_.transferred_index = {5000};
  {
    const std::lock_guard lock(mutex_);
    std::thread([&] { EXPECT_FALSE(pipeline_.try_take_transferred_checkpoint()); }).join();
  }
  ASSERT_TRUE(pipeline_.try_take_transferred_checkpoint());
  EXPECT_EQ(pipeline_.get_final_index(), LogIndex{5000});
  EXPECT_THAT(pipeline_.get_summary().digests, ElementsAre(StateDigest{.index = {5000}}));
  submit_entry("c");
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("c"));
}

TEST_F(ExecutionPipelineTest, DiscardStateResetsTheCommitPoint) {
  submit_entries({"a", "b"});
  pipeline_.set_commit_point({2}, {});
  execute_all();
  pipeline_.discard_state();
  submit_entry("x");
  execute_all();
  EXPECT_THAT(collect_all_results(), ElementsAre("x"));
  EXPECT_EQ(pipeline_.get_final_index(), LogIndex{0});
  EXPECT_EQ(pipeline_.get_commit_position(), Position{0});
}

TEST_F(ExecutionPipelineTest, PublishesSpaceAndTheNewestDigests) {
  application_.is_space_available = false;
  for (LogIndex index{1}; index <= LogIndex{500}; ++index) {
    submit_entry("a");
    pipeline_.set_commit_point(index, {});
    execute_all();
  }
  EXPECT_FALSE(pipeline_.has_space());
  const std::deque<StateDigest>& digests = pipeline_.get_summary().digests;
  EXPECT_THAT(digests.size(), testing::AllOf(testing::Gt(1), testing::Lt(500)));
  EXPECT_EQ(digests.back().index, LogIndex{500});
}

TEST_F(ExecutionPipelineTest, AnotherThreadExecutesAcrossRingWrapsAndRollBacks) {
  constexpr uint64_t kEntryCount = 20'000;
  constexpr uint64_t kRollBackInterval = 1'500;
  constexpr uint64_t kUncommittedCount = 100;
  std::jthread executor([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      if (!pipeline_.has_work() || !execute_slice()) std::this_thread::yield();
    }
  });

  std::vector<Bytes> log;
  LogIndex commit_point;
  const auto check_results = [&] {
    while (pipeline_.get_collected_index() < pipeline_.get_executed_index()) {
      const Bytes& expected = log.at(pipeline_.get_collected_index().value);
      EXPECT_EQ(pipeline_.collect_results(), expected);
    }
    EXPECT_LE(pipeline_.get_summary().digests.back().index, commit_point);
  };
  for (uint64_t sequence = 1; sequence <= kEntryCount; ++sequence) {
    for (check_results(); !pipeline_.has_capacity(); check_results()) std::this_thread::yield();
    submit_entry(log.emplace_back(std::to_string(sequence)));
    if (log.size() > commit_point.value + kUncommittedCount) {
      pipeline_.set_commit_point(++commit_point, {});
    }
    if (sequence % kRollBackInterval == 0) {
      pipeline_.roll_back(commit_point);
      log.resize(commit_point.value);
    }
  }
  commit_point = {log.size()};
  pipeline_.set_commit_point(commit_point, {});
  while (pipeline_.get_final_index() < commit_point) std::this_thread::yield();
  check_results();
  const std::lock_guard lock(mutex_);
  EXPECT_EQ(application_.payloads, log);
}

}  // namespace
}  // namespace cidrel
