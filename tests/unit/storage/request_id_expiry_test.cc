#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "storage/transfer/peer_run_records.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

using testing::ElementsAre;

class RequestIdExpiryTest : public testing::Test, public StorageHarness {
 protected:
  RequestIdExpiryTest() { replica_count = 1; }

  void commit_credits(int count) {
    for (; count > 0; --count) {
      commit_line(fmt::format("LEDGER.CREDIT id{} a 1", storage->get_commit_position() + 1));
    }
  }
  void commit_control_payload() {
    commit_payload(std::make_shared<const Bytes>(storage->propose_control_payload().value()));
  }
  void restart_with_retention(const DedupRetention& retention) {
    if (storage) write_checkpoint();
    options.storage.dedup_retention = retention;
    ASSERT_TRUE(open_storage());
    commit_control_payload();
  }
  std::string commit_lookup(const std::string& line) {
    const BatchHeader header{.kind = BatchKind::kLookupOnly,
                             .known_position = storage->get_commit_position()};
    return commit_payload(build_payload(commands, {line}, header)).value().at(0);
  }
  Manifest get_manifest() const { return *storage->get_checkpoint_store().pin_published(); }
  void restart_with_damaged_state(const Manifest& manifest) {
    close_storage();
    file_system.flip_bit("/data/checkpoint/" + manifest.state_files.front().name, 100);
    ASSERT_TRUE(open_storage());
    run_for(1s);
  }
  // With damaged state, and a manifest as release 0.1.0 wrote it.
  void restart_without_window_record(Manifest manifest) {
    close_storage();
    manifest.dedup_window.clear();
    ASSERT_TRUE(write_manifest(file_system, "/data/checkpoint", manifest));
    ASSERT_TRUE(write_manifest(file_system, "/data", manifest, kManifestCopyName));
    restart_with_damaged_state(manifest);
  }
  void commit_legacy_hold(int id_number) {
    commit_payload(build_payload(commands, {fmt::format("LEDGER.HOLD id{} a 1", id_number)},
                                 {.version = kLastBatchVersionWithoutTrailer,
                                  .known_position = storage->get_commit_position()}));
  }
  // Only the last hold has a superseded position, which `credit_count` moves below the floor.
  void commit_holds_across_two_changes(int credit_count) {
    restart_with_retention({10, 5});
    commit_credits(80);
    for (int number = 1; number < 30; ++number) commit_legacy_hold(number);
    commit_legacy_hold(60);
    restart_with_retention({10, 1000});
    commit_credits(credit_count);
    commit_legacy_hold(112);
    restart_with_retention({10, 5});
  }
  void rebuild_state() {
    write_checkpoint();
    const Manifest manifest = get_manifest();
    ASSERT_NO_FATAL_FAILURE(restart_with_damaged_state(manifest));
    ASSERT_EQ(storage->describe_damage(), "");
    ASSERT_EQ(storage->get_committed_summary(), manifest.summary);
  }
};

TEST_F(RequestIdExpiryTest, RebuiltStateKnowsThatAHoldHasReusedAnId) {
  restart_with_retention({10, 50});
  commit_credits(100);
  const SharedBytes retry =
      build_payload(commands, {"LEDGER.CREDIT id95 a 1"}, {.known_position = {100}});
  commit_credits(10);
  // The floor is 50. The replay has another one, and a window in which no ID has expired.
  for (const char* id : {"id30", "id95"}) commit_line(fmt::format("LEDGER.HOLD {} a 1", id));
  restart_with_retention({100'000, 100'000});
  commit_credits(1);
  ASSERT_NO_FATAL_FAILURE(rebuild_state());
  EXPECT_EQ(commit_line("LEDGER.HOLD id95 a 1"), "112 ok 110 2");
  commit_line("LEDGER.RELEASE r id95");
  EXPECT_THAT(commit_payload(retry).value(), ElementsAre("TIMEOUT"));
}

TEST_F(RequestIdExpiryTest, HashAfterAWriteOfAnEarlierReleaseCoversTheSupersededPosition) {
  restart_with_retention({10, 50});
  commit_credits(100);
  write_checkpoint();
  const simulation::DiskImage image = file_system.copy_image();
  std::vector<Hash128> hashes;  // After the hold, and after one further write, for each version.
  for (const uint8_t version : {kLastBatchVersionWithoutTrailer, kBatchFormatVersion}) {
    close_storage();
    file_system.restore_image(image);
    ASSERT_TRUE(open_storage());
    commit_payload(build_payload(commands, {"LEDGER.HOLD id80 a 1"},
                                 {.version = version, .known_position = {100}}));
    hashes.push_back(storage->get_committed_summary().table_hash);
    write_checkpoint();
    ASSERT_TRUE(open_storage());
    commit_line("LOG.TAIL");
    EXPECT_EQ(storage->get_committed_summary().table_hash, hashes.back());
    commit_line("LOG.APPEND later x");
    hashes.push_back(storage->get_committed_summary().table_hash);
  }
  EXPECT_NE(hashes[0], hashes[2]);
  EXPECT_EQ(hashes[1], hashes[3]);
}

TEST_F(RequestIdExpiryTest, CheckpointOfAnEarlierReleaseIsRebuiltAfterAChangeOfTheBatchAge) {
  const simulation::DiskImage empty_disk = file_system.copy_image();
  for (const auto& [first_age, second_age] : {std::pair(1000U, 5U), {45U, 5U}, {25U, 1000U}}) {
    SCOPED_TRACE(first_age);
    close_storage();
    file_system.restore_image(empty_disk);
    restart_with_retention({10, first_age});
    commit_credits(100);
    for (const int number : {30, 80, 10, 50, 60}) commit_legacy_hold(number);
    restart_with_retention({10, second_age});
    commit_credits(20);
    for (const int number : {20, 112, 90}) commit_legacy_hold(number);
    ASSERT_NO_FATAL_FAILURE(rebuild_state());
  }
}

TEST_F(RequestIdExpiryTest, CheckpointOfAnEarlierReleaseIsRebuiltRightAfterAChangeOfTheBatchAge) {
  restart_with_retention({10, 1000});
  commit_credits(100);
  commit_legacy_hold(30);
  restart_with_retention({10, 5});
  rebuild_state();
}

TEST_F(RequestIdExpiryTest, CheckpointWithFewReusedIdsIsRebuiltAfterTwoChangesOfTheBatchAge) {
  restart_with_retention({10, 5});
  commit_credits(50);
  commit_legacy_hold(30);
  restart_with_retention({10, 1000});
  commit_credits(50);
  commit_legacy_hold(40);
  restart_with_retention({10, 5});
  rebuild_state();
}

TEST_F(RequestIdExpiryTest, CheckpointIsRebuiltAlthoughABatchHasKeptAnIdBelowTheFloor) {
  restart_with_retention({10, 5});
  commit_credits(80);
  commit_legacy_hold(1);
  // The batch begins with the floor at 66. The replay of its hold has one of 68.
  commit_payload(build_payload(
      commands, {"LEDGER.CREDIT x a 1", "LEDGER.CREDIT y a 1", "LEDGER.HOLD id67 a 1"},
      {.version = kLastBatchVersionWithoutTrailer, .known_position = {81}}));
  for (int number = 2; number < 30; ++number) commit_legacy_hold(number);
  rebuild_state();
}

TEST_F(RequestIdExpiryTest, CheckpointIsRebuiltAfterTwoChangesIfTheKeptIdsAreNearTheFloor) {
  commit_holds_across_two_changes(/*credit_count=*/50);
  rebuild_state();
}

// An expected failure: see journal/bugs/rebuild_fails_for_checkpoint_of_earlier_release.md.
TEST_F(RequestIdExpiryTest, KnownIssueCheckpointIsNotRebuiltAfterTwoChangesOfTheBatchAge) {
  commit_holds_across_two_changes(/*credit_count=*/150);
  write_checkpoint();
  ASSERT_NO_FATAL_FAILURE(restart_with_damaged_state(get_manifest()));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(storage->describe_damage(), ""), "the manifest's hash");
}

TEST_F(RequestIdExpiryTest, CheckpointWhoseManifestLacksTheWindowIsRebuilt) {
  const simulation::DiskImage empty_disk = file_system.copy_image();
  for (const DedupRetention retention : {DedupRetention{5000, 5000}, {10, 20}}) {
    for (const int change_position : {0, 37}) {
      SCOPED_TRACE(fmt::format("{} at {}", retention.window_commands, change_position));
      close_storage();
      file_system.restore_image(empty_disk);
      options.storage.dedup_retention = {5000, 5000};
      ASSERT_TRUE(open_storage());
      commit_credits(change_position);
      commit_payload(std::make_shared<const Bytes>(encode_values(
          BatchHeader{.version = kLastBatchVersionWithoutTrailer, .kind = BatchKind::kControl},
          retention)));
      commit_credits(100 - change_position);
      commit_legacy_hold(80);
      write_checkpoint();
      const Manifest manifest = get_manifest();
      ASSERT_NO_FATAL_FAILURE(restart_without_window_record(manifest));
      ASSERT_EQ(storage->describe_damage(), "");
      EXPECT_EQ(storage->get_committed_summary(), manifest.summary);
      EXPECT_EQ(get_manifest().dedup_window, manifest.dedup_window);
    }
  }
}

TEST_F(RequestIdExpiryTest, CheckpointOfCurrentBatchesWhoseManifestLacksTheWindowIsRebuilt) {
  restart_with_retention({5000, 5000});
  commit_credits(100);
  ASSERT_NO_FATAL_FAILURE(rebuild_state());
  ASSERT_NO_FATAL_FAILURE(restart_without_window_record(get_manifest()));
  EXPECT_EQ(storage->describe_damage(), "");
}

// An expected failure: see journal/bugs/first_start_cannot_rebuild_checkpoint_with_window.md.
TEST_F(RequestIdExpiryTest, KnownIssueCheckpointIsNotRebuiltWithoutTheRecordOfAChangedWindow) {
  for (const uint64_t window_commands : {5000U, 6000U}) {
    restart_with_retention({window_commands, 5000});
    commit_credits(50);
  }
  ASSERT_NO_FATAL_FAILURE(rebuild_state());
  ASSERT_NO_FATAL_FAILURE(restart_without_window_record(get_manifest()));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(storage->describe_damage(), ""), "the manifest's hash");
}

// An expected failure: see journal/bugs/trimmed_history_rebuilds_no_state.md.
TEST_F(RequestIdExpiryTest, KnownIssueStateIsNotRebuiltFromATrimmedHistory) {
  options.history.retention_bytes = 1;
  ASSERT_TRUE(open_storage());
  for (int round = 0; round < 3; ++round) {
    commit_credits(50);
    write_checkpoint();
  }
  run_for(1s);
  ASSERT_GT(storage->get_history().get_oldest_position(), Position{1});
  ASSERT_NO_FATAL_FAILURE(restart_with_damaged_state(get_manifest()));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(storage->describe_damage(), ""), "position 1 is trimmed");
}

TEST_F(RequestIdExpiryTest, ForcedExpiryFreesRunsWithoutAWriteAndSurvivesARebuild) {
  ASSERT_TRUE(open_storage());
  for (int round = 0; round < 20; ++round) {
    commit_credits(20);
    if (round == 14) commit_line("LEDGER.HOLD h a 1");
    write_checkpoint();
  }
  commit_line("LEDGER.RELEASE r h");
  restart_with_retention({10, 10});
  const uint64_t run_bytes = sum_file_sizes(get_manifest().dedup_files);
  EXPECT_EQ(commit_lookup("LOG.APPEND new x"), "NOSPACE");
  commit_control_payload();
  run_for(200ms);
  EXPECT_EQ(get_manifest().summary.dedup_floor, Position{382});
  EXPECT_LT(sum_file_sizes(get_manifest().dedup_files), run_bytes / 2);

  ASSERT_NO_FATAL_FAILURE(rebuild_state());
  EXPECT_EQ(commit_lookup("LEDGER.HOLD h a 1"), "301 ok 300 1");
  EXPECT_EQ(commit_lookup("REQUEST.GET id300"), "null");
}

TEST_F(RequestIdExpiryTest, ForcedExpiryKeepsNoHoldThatWasUncommittedAtTheCheckpoint) {
  ASSERT_TRUE(open_storage());
  commit_credits(10);
  ASSERT_TRUE(storage->execute({executed_index + 1},
                               build_payload(commands, {"LEDGER.HOLD h a 1", "LEDGER.RELEASE r h"}),
                               nullptr));
  write_checkpoint();
  ASSERT_TRUE(open_storage());
  commit_credits(21);
  restart_with_retention({10, 10});
  commit_lookup("LOG.TAIL");
  commit_control_payload();
  ASSERT_EQ(storage->get_committed_summary().dedup_floor, Position{11});
  EXPECT_EQ(commit_lookup("REQUEST.GET h"), "null");
}

TEST_F(RequestIdExpiryTest, LowerBatchAgeFreesRunsWithoutAWrite) {
  restart_with_retention({10, 100'000});
  for (int round = 0; round < 20; ++round) {
    commit_credits(20);
    write_checkpoint();
  }
  const uint64_t run_bytes = sum_file_sizes(get_manifest().dedup_files);
  restart_with_retention({10, 10});
  run_for(200ms);
  EXPECT_EQ(get_manifest().summary.dedup_floor, Position{380});
  EXPECT_LT(sum_file_sizes(get_manifest().dedup_files), run_bytes / 2);
}

TEST_F(RequestIdExpiryTest, PeerWithAHigherFloorAtTheSamePositionRefusesItsExpiredRecords) {
  ASSERT_TRUE(open_storage());
  for (int round = 0; round < 5; ++round) {
    commit_credits(20);
    write_checkpoint();
  }
  const auto read_records = [&](Position first_position, Position caller_floor) {
    return read_run_records(storage->get_checkpoint_store(), {.checkpoint_position = {100},
                                                              .positions = {first_position, {100}},
                                                              .last_prefix = UINT32_MAX,
                                                              .dedup_floor = caller_floor});
  };
  EXPECT_TRUE(read_records({1}, {}));
  restart_with_retention({10, 10});
  commit_lookup("LOG.TAIL");
  commit_control_payload();
  run_for(200ms);
  ASSERT_EQ(get_manifest().summary.dedup_floor, Position{80});
  EXPECT_FALSE(read_records({1}, {}));
  EXPECT_FALSE(read_records({80}, {79}));
  EXPECT_TRUE(read_records({81}, {}));
  EXPECT_TRUE(read_records({1}, {80}));
}

TEST(ManifestVersionTest, EarlierReleaseMayHaveClosedAHoldOfAnyAge) {
  Manifest manifest;
  manifest.summary.position = {100};
  const Result<Manifest> decoded = decode_manifest(
      encode_values(uint32_t{1}, manifest.state_machine_name, manifest.key_fingerprint,
                    manifest.summary, manifest.view, manifest.state_files, manifest.dedup_files));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->closed_pins.limit_floor({99}), Position());
  EXPECT_EQ(decoded->closed_pins.limit_floor({100}), Position{100});
}

}  // namespace
}  // namespace cidrel::testing_support
