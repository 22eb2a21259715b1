#include <gmock/gmock.h>

#include "history/segment/segment_name.h"
#include "protocol/types/quorum.h"
#include "storage/checkpoint/write_digest.h"
#include "storage/entry_hasher.h"
#include "unit/storage/exchange_cluster.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

// The local replica and replica 1 hold one log, and replica 2 another. Each write has a segment of
// its own, and only position 2 differs. All keys are equal, so the branches are equal too.
class RequestHashChainTest : public testing::Test, public ExchangeCluster {
 protected:
  void write_logs(View commit_view) {
    for (StorageHarness* harness : {&local, &get_peer(1), &get_peer(2)}) {
      harness->order_key.batch_id.sequence = 1;
      harness->commit_view = commit_view;
      for (const char* id :
           {"first", harness == &get_peer(2) ? "foreign" : "own", "third", "last"}) {
        harness->commit_line(fmt::format("LOG.APPEND {} x", id));
        harness->write_checkpoint();
      }
    }
    disconnect_peer(1);
    disconnect_peer(2);
  }

  static std::string get_path(Position position) {
    return "/data/history/" + format_segment_name({position, position});
  }

  void copy_foreign_segment(Position position) {
    const Result<Bytes> copy = read_whole_file(get_peer(2).file_system, get_path(position));
    ASSERT_TRUE(copy && replace_file_atomically(local.file_system, get_path(position), *copy));
  }

  // Returns the encoded entry at `position`, or the error message.
  std::string read_entry(Position position) {
    const Result<HistoryPage> page = local.storage->get_history().read({position, 1});
    return page ? page->entries : page.get_error().message;
  }

  void expect_refusal_and_repair() {
    EXPECT_THAT(read_entry({2}), HasSubstr("another log"));
    connect_peer(1);
    run_for(2s);
    EXPECT_THAT(read_entry({2}), HasSubstr("own"));
    EXPECT_EQ(local.storage->get_history().get_missing_count(), 0);
  }
};

TEST_F(RequestHashChainTest, ForeignSegmentIsRefusedAtStart) {
  write_logs({});
  copy_foreign_segment({2});
  ASSERT_TRUE(local.open_storage());
  EXPECT_THAT(read_entry({1}), HasSubstr("first"));
  expect_refusal_and_repair();
}

TEST_F(RequestHashChainTest, ForeignSegmentIsRefusedWhileRunning) {
  write_logs({});
  copy_foreign_segment({2});
  expect_refusal_and_repair();
}

TEST_F(RequestHashChainTest, ConsistentForeignSegmentsContradictTheCheckpoint) {
  write_logs(View{uint64_t{1} << kEpochShift});
  for (const uint64_t position : {2, 3, 4}) copy_foreign_segment({position});
  ASSERT_TRUE(local.open_storage());
  expect_refusal_and_repair();
}

TEST_F(RequestHashChainTest, SegmentOfAnotherSuccessorBeforeAGapIsRefused) {
  write_logs(View{uint64_t{1} << kEpochShift});
  copy_foreign_segment({2});
  ASSERT_TRUE(local.file_system.remove_file(get_path({3})));
  ASSERT_TRUE(local.open_storage());
  expect_refusal_and_repair();
}

TEST_F(RequestHashChainTest, OwnSegmentBeforeAGapIsServedOnceTheGapIsFilled) {
  write_logs(View{uint64_t{1} << kEpochShift});
  ASSERT_TRUE(local.file_system.remove_file(get_path({3})));
  const uint64_t damage_count = get_hit_count("history.damage_found");
  ASSERT_TRUE(local.open_storage());
  expect_refusal_and_repair();
  EXPECT_THAT(read_entry({1}), HasSubstr("first"));
  EXPECT_EQ(get_hit_count("history.damage_found"), damage_count);
}

TEST_F(RequestHashChainTest, DeduplicationRecordYieldsTheTermOfItsEntry) {
  write_logs(View{});
  const EntryHasher hasher = create_entry_hasher(local.ledger, StorageHarness::kRequestIdKey);
  const CheckpointStore& store = local.storage->get_checkpoint_store();
  EXPECT_EQ(*find_write_hash(store, {2}), hasher({2}, read_entry({2}))->front());
  EXPECT_EQ(*find_write_hash(store, {5}), std::nullopt);
}

TEST_F(RequestHashChainTest, ExpiredGapAfterAnUnlinkedSegmentIsDiscarded) {
  ASSERT_TRUE(local.file_system.create_directories("/archive/test"));
  local.options.history.archive = {.directory = "/archive", .has_expiry = true};
  local.options.history.archive_delay = 1ms;
  get_peer(1).options.history.retention_bytes = 1;
  ASSERT_TRUE(local.open_storage() && get_peer(1).open_storage());
  write_logs(View{uint64_t{1} << kEpochShift});
  run_for(1s);
  ASSERT_TRUE(get_peer(1).storage->get_history().read({{3}, 1})->is_trimmed);

  for (const std::string& path : local.file_system.list_files()) {
    if (!path.starts_with("/archive/") || !path.ends_with(".segment")) continue;
    ASSERT_TRUE(local.file_system.remove_file(path));
  }
  ASSERT_TRUE(local.file_system.remove_file(get_path({3})));
  // Below its limit, retention does not trim the unlinked segment.
  local.options.history.retention_bytes = get_peer(1).options.history.retention_bytes = 1 << 20;
  ASSERT_TRUE(local.open_storage() && get_peer(1).open_storage());
  connect_peer(1);
  run_for(2s);
  EXPECT_EQ(local.storage->get_history().get_missing_count(), 0);
  EXPECT_THAT(read_entry({4}), HasSubstr("last"));
}

TEST_F(RequestHashChainTest, GapAfterAnUnlinkedSegmentIsFilledFromTheArchive) {
  ASSERT_TRUE(local.file_system.create_directories("/archive/test"));
  local.options.history.archive.directory = "/archive";
  local.options.history.archive_delay = 1ms;
  get_peer(1).options.history.retention_bytes = 1;
  ASSERT_TRUE(local.open_storage() && get_peer(1).open_storage());
  write_logs(View{uint64_t{1} << kEpochShift});
  run_for(1s);
  ASSERT_TRUE(get_peer(1).storage->get_history().read({{3}, 1})->is_trimmed);

  ASSERT_TRUE(local.file_system.remove_file(get_path({3})));
  local.options.history.retention_bytes = 1;
  ASSERT_TRUE(local.open_storage());
  run_for(100ms);
  ASSERT_EQ(local.storage->get_history().get_missing_count(), 1);
  connect_peer(1);
  run_for(2s);
  EXPECT_EQ(local.storage->get_history().get_missing_count(), 0);
  EXPECT_THAT(read_entry({2}), HasSubstr("own"));
}

TEST_F(RequestHashChainTest, TransferFindsADifferenceBehindEqualEntriesAndBranches) {
  write_logs({});
  get_peer(2).commit_line("LOG.APPEND later x");
  get_peer(2).write_checkpoint();
  connect_peer(2);
  local.storage->request_state_transfer({5}, {2});
  run_for(1s);
  ASSERT_FALSE(local.fatal_status);
  EXPECT_THAT(local.fatal_status.get_error().message, HasSubstr("differs from that of replica 2"));
}

// Entries without a key begin no branch, like those of an earlier release.
TEST_F(RequestHashChainTest, TransferRefusesAnUntaggedPrefixThatThePeersHaveTrimmed) {
  local.log_identity.id = 1;
  local.commit_line("LOG.APPEND foreign x");
  local.write_checkpoint();
  local.log_identity.id = 2;
  get_peer(1).options.history.retention_bytes = 1;
  ASSERT_TRUE(get_peer(1).open_storage());
  connect_peer(1);
  extend_log(600);
  checkpoint_peers();
  run_for(200ms);
  EXPECT_FALSE(transfer_state(2s, {1}));
  ASSERT_FALSE(local.fatal_status);
  EXPECT_THAT(local.fatal_status.get_error().message, HasSubstr("does not continue"));
}

class DiscardedHistoryTest : public RequestHashChainTest {
 protected:
  // The only peer has lost position 2. Returns what the local replica then serves there.
  std::string discard_and_transfer(ReplicaIndex source) {
    write_logs({});
    EXPECT_TRUE(get_peer(source).file_system.remove_file(get_path({2})));
    EXPECT_TRUE(get_peer(source).open_storage());
    connect_peer(source);
    local.servers.get_server(3 - source).register_method(kHistoryReadMethod, [](ByteView) {
      return make_system_error(ENOENT, "the entry is missing");
    });
    local.storage->discard_state();
    local.executed_index = {};
    run_for(100ms);
    for (int poll_count = 0; poll_count < 5000 && !adopt_checkpoint(); ++poll_count) {
      local.storage->request_state_transfer({4}, {source});
      run_for(1ms);
    }
    run_for(1s);
    EXPECT_THAT(read_entry({4}), HasSubstr("last"));
    return read_entry({2});
  }
};

TEST_F(DiscardedHistoryTest, SuppliesTheEntriesThatTheNextLogKeeps) {
  EXPECT_THAT(discard_and_transfer(1), HasSubstr("own"));
  EXPECT_EQ(local.storage->get_history().get_orphaned_position(), Position());
}

TEST_F(DiscardedHistoryTest, SuppliesNoAbandonedEntry) {
  EXPECT_THAT(discard_and_transfer(2), HasSubstr("missing"));
  EXPECT_TRUE(read_whole_file(local.file_system, get_path({2}) + ".orphan"));
}

TEST_F(RequestHashChainTest, EveryPositionHasTheExecutorsHash) {
  std::vector<Hash128> expected_hashes;
  for (int number = 1; number <= 20; ++number) {
    local.commit_line(fmt::format("LOG.APPEND id-{} x", number));
    expected_hashes.push_back(local.storage->get_committed_summary().request_hash);
    if (number == 12) local.write_checkpoint();
  }
  const HistorySource source = std::bind_front(&History::read, &local.storage->get_history());
  for (uint64_t position = 1; position <= expected_hashes.size(); ++position) {
    const auto hash = read_request_hash(source, {position}, {});
    ASSERT_TRUE(hash);
    EXPECT_TRUE(*hash == expected_hashes[position - 1]) << position;
  }
}

TEST(TrimmedSourceTest, TrimIsStoredBeforeTheTransferredCheckpoint) {
  ExchangeCluster cluster;
  cluster.get_peer(1).options.history.retention_bytes = 1;
  ASSERT_TRUE(cluster.get_peer(1).open_storage());
  for (int round = 0; round < 3; ++round) {
    cluster.extend_log(200);
    cluster.checkpoint_peers();
  }
  cluster.run_for(2s);
  const Position oldest_position = cluster.get_peer(1).storage->get_history().get_oldest_position();
  ASSERT_GT(oldest_position, Position{1});
  cluster.local.storage->limit_history_gap(kMaxPosition, /*is_log_empty=*/true, kMaxPosition);
  ASSERT_TRUE(cluster.transfer_state(20s, {1}));
  cluster.is_history_served = false;
  cluster.local.file_system.lose_power();
  ASSERT_TRUE(cluster.local.open_storage());
  EXPECT_EQ(cluster.local.storage->get_history().get_oldest_position(), oldest_position);
}

}  // namespace
}  // namespace cidrel::testing_support
