// An uncommitted orphan can have other attempts of the committed requests, with other times.

#include <gtest/gtest-spi.h>

#include "support/metric_table.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

constexpr uint64_t kLastOwnPosition = 100;
constexpr uint64_t kLastPosition = 2000;
constexpr PositionRange kOrphanRange{{kLastOwnPosition + 1}, {kLastPosition}};

// The peers have archived kOrphanRange and trimmed its start. Replica 2 has it only in an orphan.
class OrphanTimeTest : public testing::Test, protected HistoryHarness {
 protected:
  void SetUp() override {
    options.retention_bytes = 40 << 10;
    hasher = [](Position position, ByteView entries) -> Result<std::vector<Hash128>> {
      std::vector<Hash128> terms;
      ByteReader reader(entries);
      for (HistoryEntry entry; reader.read(entry); ++position)
        terms.push_back(compute_hash128(entry.command, position.value));
      return terms;
    };
    for (uint64_t position = 1; position <= kLastPosition; ++position)
      hashes_.push_back(hashes_.back() + compute_hash128(make_command(position), position));
    enable_archive();
    for (ReplicaIndex index = 0; index < 3; ++index) {
      replicas[index].log.id = 7;
      replicas[index].request_hash = Hash128();
      ASSERT_TRUE(open_replica(index));
      commit_with_hashes(index, index == 2 ? kLastOwnPosition : kLastPosition);
    }
    for (const ReplicaIndex index : {0, 1}) {
      ASSERT_TRUE(wait_until([&] {
        return get_first_local_position(index) > 2 * kLastOwnPosition &&
               collect_metric_table(*replicas[index].history).at("history_unarchived_entries") == 0;
      }));
    }
    save_orphan();
  }

  void commit_with_hashes(ReplicaIndex index, uint64_t last) {
    for (uint64_t position = 1; position <= last; ++position) {
      append_through(index, position);
      replicas[index].history->set_request_hash(hashes_[position]);
    }
    ASSERT_TRUE(commit_checkpoint(index, last));
  }

  void save_orphan() {
    HistoryPage page{.request_hashes = {hashes_.begin() + kLastOwnPosition, hashes_.end()}};
    for (Position position = kOrphanRange.first; position <= kOrphanRange.last; ++position) {
      page.entries += encode_values(HistoryEntry{/*wall_time_us=*/-1, make_command(position.value),
                                                 std::to_string(position.value)});
      ++page.entry_count;
    }
    replicas[2].history->save_uncommitted_entries(
        {kOrphanRange.first, std::move(page)},
        [this](const Status& status) { is_orphan_saved_ = status.is_ok(); });
    ASSERT_TRUE(wait_until([&] { return is_orphan_saved_; }));
  }

  void transfer_state() {
    History& history = *replicas[2].history;
    history.skip_to({kLastPosition});
    history.set_checkpoint_hash(hashes_.back());
    history.set_checkpoint_position({kLastPosition});
  }

  void expect_committed_entries() {
    EXPECT_TRUE(wait_until([&] {
      const auto metrics = collect_metric_table(*replicas[2].history);
      return metrics.at("history_missing_entries") == 0 &&
             metrics.at("history_unarchived_entries") == 0;
    }));
    EXPECT_TRUE(check_entries(get_source(2), {{1}, {kLastPosition}}));
  }

  std::vector<Hash128> hashes_{Hash128()};  // By position.
  bool is_orphan_saved_ = false;
};

TEST_F(OrphanTimeTest, ArchivingResumesAfterAnOutageOfTheArchive) {
  archive_disk.crash_process();
  transfer_state();
  run_for(200ms);
  archive_disk.restart();
  expect_committed_entries();
}

TEST_F(OrphanTimeTest, EntriesAdoptedDuringAnOutageOfThePeersHaveTheArchivedTimes) {
  for (const ReplicaIndex index : {0, 1}) servers.get_server(index).stop();
  transfer_state();
  run_for(200ms);
  EXPECT_EQ(replicas[2].history->get_missing_count(), 0);
  for (const ReplicaIndex index : {0, 1})
    replicas[index].history->register_methods(servers.get_server(index));
  expect_committed_entries();
}

TEST_F(OrphanTimeTest, KnownIssueLastCopyInAnOrphanHasTheTimeOfItsAttempt) {
  for (const ReplicaIndex index : {0, 1}) stop_replica(index);
  for (const std::string& path : list_segments(archive_disk))
    ASSERT_TRUE(archive_disk.remove_file(path));
  transfer_state();
  ASSERT_TRUE(wait_until([&] { return replicas[2].history->get_missing_count() == 0; }));
  const Result<HistoryPage> page = get_source(2)({{kLastPosition}, 1});
  HistoryEntry entry;
  ASSERT_TRUE(page && ByteReader(page->entries).read(entry));
  EXPECT_EQ(entry.command, make_command(kLastPosition));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry.wall_time_us, int64_t{kLastPosition}), "wall_time_us");
}

}  // namespace
}  // namespace cidrel
