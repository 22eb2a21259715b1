#include <gmock/gmock.h>

#include "backup/restore.h"
#include "history/history_tools.h"
#include "storage/entry_hasher.h"
#include "unit/storage/storage_harness.h"

namespace cidrel::testing_support {
namespace {

using testing::HasSubstr;

class BackupTest : public testing::Test, public StorageHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(open_storage()); }

  // The last writes follow the newest checkpoint.
  void commit_writes() {
    extend_log(400);
    ASSERT_TRUE(replay_log());
    write_checkpoint();
    extend_log(5);
    ASSERT_TRUE(replay_log());
  }
  RestoreSource back_up_storage(std::optional<Position> history_from = {}) {
    EXPECT_TRUE(file_system.create_directories("/backup"));
    const auto backup =
        create_backup(file_system, peers, {"/backup", "test", {1, 0}, history_from});
    EXPECT_EQ(backup->history.last, reference.get_tail());
    return {.cluster_id = "test", .stored = *identify_stored_state(file_system, "/backup")};
  }
  Result<StateSummary> restore_source(const RestoreSource& source, std::string cluster_id = "new",
                                      ByteView key = kRequestIdKey) {
    const DirectoryIdentity identity{std::move(cluster_id), 0, 3};
    return restore_data_directory(file_system, source,
                                  {"/restored", identity, *state_machine, Bytes(key), options,
                                   scheduler.get_random().draw_bits()});
  }
  Result<VerificationReport> verify_directory(const std::string& path) {
    CIDREL_ASSIGN_OR_RETURN(const StoredState state, identify_stored_state(file_system, path));
    return verify_stored_state(file_system, state, std::nullopt);
  }
  Hash128 get_reference_hash() const {
    return reference.executor.get_committed().compute_state_hash();
  }
};

TEST_F(BackupTest, RestoreKeepsTheStateTheRequestIdsAndTheLog) {
  commit_writes();
  const RestoreSource source = back_up_storage();
  EXPECT_LT(verify_directory("/backup")->checkpoint_position, reference.get_tail());
  EXPECT_EQ(restore_source(source)->compute_state_hash(), get_reference_hash());

  file_system.lose_power();
  close_storage();
  file_system.restart();
  EXPECT_EQ(verify_directory("/restored")->history, (PositionRange{{1}, reference.get_tail()}));
  directory = "/restored";
  own_cluster_id = "new";
  ASSERT_TRUE(open_storage());
  EXPECT_EQ(executed_index, LogIndex{1});
  for (int count = 0; count < 500; ++count) {
    const std::string line = draw_command(scheduler.get_random(), 4000, 100);
    ASSERT_EQ(commit_line(line), reference.execute_line(line));
  }
}

TEST_F(BackupTest, VerifyExplainsAHistoryThatIsYetToBeCopied) {
  commit_writes();
  ASSERT_TRUE(restore_source(back_up_storage()));
  for (const std::string& path : file_system.list_files()) {
    if (!path.starts_with("/restored/history/") || !path.ends_with(".segment")) continue;
    ASSERT_TRUE(file_system.remove_file(path));
  }
  const Result<VerificationReport> report = verify_directory("/restored");
  ASSERT_FALSE(report);
  EXPECT_NE(report.get_error().message.find("had yet to copy"), std::string::npos);
}

TEST_F(BackupTest, RestoreRefusesOtherArgumentsOfACommandThatTheLogLacks) {
  struct ChangedLedger final : Ledger {
    std::vector<CommandSpec> list_commands() const override {
      std::vector<CommandSpec> specs = Ledger::list_commands();
      specs.front().arguments.push_back(specs.front().arguments.back());
      return specs;
    }
  } const changed_ledger;
  commit_line("LEDGER.CREDIT id account 1");
  write_checkpoint();
  EXPECT_EQ(reference.execute_line("LEDGER.CREDIT id account 1"), "1 ok 1 0");
  const RestoreSource source = back_up_storage(Position{2});
  state_machine = &changed_ledger;
  const Result<StateSummary> refused = restore_source(source);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.get_error().message, HasSubstr("it has opcode_16 (request_id bytes"));
  state_machine = &ledger;
  ASSERT_TRUE(restore_source(source));

  directory = "/restored";
  own_cluster_id = "new";
  state_machine = &changed_ledger;
  const Status status = open_storage();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("other arguments of a command"));
}

TEST_F(BackupTest, RestoresAnEmptyCluster) {
  EXPECT_EQ(restore_source(back_up_storage())->position, Position());
}

TEST_F(BackupTest, RestoresUpToAPositionBeforeTheCheckpoint) {
  extend_log(100);
  const Position position = reference.get_tail();
  const Hash128 expected_hash = get_reference_hash();
  commit_writes();
  RestoreSource source = back_up_storage();
  source.position = position;
  EXPECT_EQ(restore_source(source)->compute_state_hash(), expected_hash);
}

TEST_F(BackupTest, ArchiveSuppliesWhatTheBackupLacks) {
  commit_writes();
  RestoreSource source = back_up_storage(Position{1'000'000});
  source.position = Position{5};
  EXPECT_THAT(restore_source(source).get_error().message, HasSubstr("add the archive"));

  commit_writes();
  source.archive = std::bind_front(&History::read, &storage->get_history());
  source.position.reset();
  EXPECT_THAT(restore_source(source).get_error().message, HasSubstr("--position is required"));
  source.position = reference.get_tail();
  EXPECT_EQ(restore_source(source)->compute_state_hash(), get_reference_hash());
  EXPECT_TRUE(verify_directory("/restored"));
}

TEST_F(BackupTest, ReplaysAnIdThatWasForgottenAndUsedAgain) {
  ASSERT_TRUE(
      commit_payload(std::make_shared<const Bytes>(*reference.executor.propose_retention({1, 1}))));
  reference.set_retention(1, 1);
  for (const char* line : {"LEDGER.CREDIT x a 1", "LEDGER.CREDIT y a 1", "LEDGER.CREDIT x a 1"}) {
    EXPECT_EQ(commit_line(line), reference.execute_line(line));
  }
  EXPECT_EQ(restore_source(back_up_storage())->position, Position{3});
}

TEST_F(BackupTest, RefusesTheSourcesClusterIdAnotherKeyAndAUsedDirectory) {
  commit_writes();
  RestoreSource source = back_up_storage();
  EXPECT_THAT(restore_source(source, "test").get_error().message, HasSubstr("needs a new cluster"));
  EXPECT_THAT(restore_source(source, "new", "another key").get_error().message,
              HasSubstr("another request ID key"));
  ASSERT_TRUE(restore_source(source));
  source.position = reference.get_tail() - 1;
  EXPECT_THAT(restore_source(source).get_error().message, HasSubstr("is not empty"));
  source.position.reset();
  ASSERT_TRUE(replace_file_atomically(file_system, "/restored/settings", "A replica has served."));
  EXPECT_THAT(restore_source(source).get_error().message, HasSubstr("is not empty"));
  source.position = reference.get_tail() + 1;
  EXPECT_THAT(restore_source(source).get_error().message, HasSubstr("after the source's last"));
}

TEST_F(BackupTest, VerifyFindsEveryDamagedOrMissingFile) {
  commit_writes();
  back_up_storage();
  close_storage();
  const simulation::DiskImage image = file_system.copy_image();
  int file_count = 0;
  for (const auto& [path, content] : image.files) {
    if (!path.starts_with("/backup/")) continue;
    ++file_count;
    file_system.restore_image(image);
    file_system.flip_bit(path, scheduler.get_random().draw_below(8 * content.size()));
    EXPECT_FALSE(verify_directory("/backup")) << path;
    ASSERT_TRUE(file_system.remove_file(path));
    // The description repeats the history's start and its cluster. 0.1.0 wrote no log-id.
    EXPECT_EQ(verify_directory("/backup").is_ok(), path == "/backup/history/bounds" ||
                                                       path == "/backup/history/cluster" ||
                                                       path == "/backup/history/log-id")
        << path;
  }
  EXPECT_GE(file_count, 5);
}

TEST_F(BackupTest, InterruptedRestoreNeverFoundsAReplicaWithPartOfTheState) {
  commit_writes();
  const RestoreSource source = back_up_storage();
  close_storage();
  const simulation::DiskImage image = file_system.copy_image();
  for (uint64_t operation_count = 0;; operation_count += 3) {
    file_system.restore_image(image);
    file_system.crash_after(operation_count);
    if (restore_source(source)) break;
    file_system.lose_power();
    file_system.restart();
    if (!claim_data_directory(file_system, "/restored", {"new", 0, 3})) {
      const Result<StateSummary> resumed = restore_source(source);
      ASSERT_TRUE(resumed) << resumed.get_error().message;
      ASSERT_EQ(verify_directory("/restored")->history, (PositionRange{{1}, reference.get_tail()}));
    }
    // The directory is then either empty or whole.
    const Result<Manifest> manifest = read_manifest(file_system, "/restored/checkpoint");
    if (manifest) {
      ASSERT_EQ(manifest->summary.compute_state_hash(), get_reference_hash());
      ASSERT_EQ(manifest->get_index(), LogIndex{1});
    } else {
      ASSERT_FALSE(verify_directory("/restored"));
    }
  }
}

TEST_F(BackupTest, RepetitionFinishesARestoreThatStoppedAtAnyStep) {
  extend_log(20);
  ASSERT_TRUE(replay_log());
  RestoreSource source = back_up_storage();
  source.history_from = reference.get_tail() - 5;
  close_storage();
  const simulation::DiskImage image = file_system.copy_image();
  bool is_finished = false;
  for (uint64_t operation_count = 0; !is_finished; ++operation_count) {
    file_system.restore_image(image);
    file_system.crash_after(operation_count);
    is_finished = restore_source(source).is_ok();
    file_system.lose_power();
    file_system.restart();
    const Result<StateSummary> summary = restore_source(source);
    ASSERT_TRUE(summary) << operation_count << ": " << summary.get_error().message;
    ASSERT_EQ(summary->compute_state_hash(), get_reference_hash());
    const Result<VerificationReport> report = verify_directory("/restored");
    ASSERT_TRUE(report) << operation_count << ": " << report.get_error().message;
    ASSERT_EQ(report->history, (PositionRange{source.history_from, reference.get_tail()}));
  }
}

TEST_F(BackupTest, BackupStartsLaterIfItsOldestEntriesAreTrimmedMeanwhile) {
  struct TrimmingPeers final : PeerRpcClient {
    PeerRpcClient* peers = nullptr;
    bool is_trimmed = false;

    Result<Bytes> call(ReplicaIndex replica, std::string_view method, ByteView request) override {
      if (method != kHistoryReadMethod) return peers->call(replica, method, request);
      return create_history_read_handler([&](const HistoryReadRequest& read_request) {
        is_trimmed |= read_request.max_count > 1;  // The copy has begun.
        Result<HistoryPage> page = read_history_from_replica(*peers, replica, read_request);
        if (page && is_trimmed && read_request.from < Position{10})
          page = HistoryPage{page->last_position, true, false, Position{10}};
        return page;
      })(request);
    }
  } trimming_peers;
  trimming_peers.peers = &peers;
  commit_writes();
  ASSERT_TRUE(file_system.create_directories("/backup"));
  const auto backup = create_backup(file_system, trimming_peers, {"/backup", "test", {0}});
  ASSERT_TRUE(backup) << backup.get_error().message;
  EXPECT_EQ(verify_directory("/backup")->history, (PositionRange{{10}, reference.get_tail()}));
}

TEST_F(BackupTest, RestoreReadsNoEntryThatItLeavesOut) {
  commit_writes();
  RestoreSource source = back_up_storage();
  const auto names = file_system.list_directory("/backup/history");
  file_system.flip_bit(join_path("/backup/history", names->front()), 200);
  ASSERT_FALSE(verify_directory("/backup"));
  commit_writes();
  source.history_from = source.stored->backup->history.last - 2;
  source.position = reference.get_tail();
  source.archive = [&](const HistoryReadRequest& request) -> Result<HistoryPage> {
    if (request.from == Position{1}) return Error{"frozen", kUnavailableObjectError};
    return storage->get_history().read(request);
  };
  const Result<StateSummary> summary = restore_source(source);
  ASSERT_TRUE(summary) << summary.get_error().message;
  EXPECT_EQ(summary->compute_state_hash(), get_reference_hash());
}

TEST_F(BackupTest, BackupWithoutEntriesIsJoinedOnlyWithItsOwnLog) {
  ASSERT_EQ(commit_line("LEDGER.CREDIT own a 1"), reference.execute_line("LEDGER.CREDIT own a 1"));
  write_checkpoint();
  RestoreSource source = back_up_storage(Position{2});
  StorageHarness other(2);
  ASSERT_TRUE(other.open_storage());
  other.commit_line("LEDGER.CREDIT foreign b 1");
  other.commit_line("LEDGER.CREDIT later c 1");
  commit_line("LEDGER.CREDIT later c 1");
  source.position = source.history_from = Position{2};
  // The archive's oldest object has expired, so only a request hash can tell the logs apart.
  const auto create_archive = [](StorageHarness& harness, bool has_hashes) {
    return [&harness, has_hashes](HistoryReadRequest request) -> Result<HistoryPage> {
      if (request.from == Position{1})
        return HistoryPage{.last_position = {2}, .is_trimmed = true, .oldest_position = {2}};
      request.needs_hashes &= has_hashes;
      CIDREL_ASSIGN_OR_RETURN(
          HistoryPage page,
          read_with_hashes(std::bind_front(&History::read, &harness.storage->get_history()),
                           request, create_entry_hasher(harness.ledger, kRequestIdKey)));
      if (!has_hashes) page.hash_point.reset();
      return page;
    };
  };
  for (const bool has_hashes : {false, true}) {
    source.archive = create_archive(other, has_hashes);
    const Result<StateSummary> summary = restore_source(source);
    ASSERT_FALSE(summary);
    EXPECT_THAT(summary.get_error().message,
                HasSubstr(has_hashes ? "hold different writes" : "cannot be compared"));
  }
  source.archive = create_archive(*this, true);
  const Result<StateSummary> summary = restore_source(source);
  EXPECT_TRUE(summary) << summary.get_error().message;
}

TEST_F(BackupTest, DataDirectoryBelongsToOneReplicaOfOneCluster) {
  ASSERT_TRUE(format_replica_directory(file_system, "/new", {"a", 0, 3}, options.wal, 1));
  EXPECT_TRUE(verify_directory("/new"));
  EXPECT_EQ(format_replica_directory(file_system, "/new", {"a", 0, 3}, options.wal, 1)
                .get_error()
                .error_number,
            ENOTEMPTY);
  EXPECT_TRUE(claim_data_directory(file_system, "/new", {"a", 0, 3}));
  for (const DirectoryIdentity& other : {DirectoryIdentity{"b", 0, 3}, {"a", 1, 3}, {"a", 0, 5}}) {
    EXPECT_THAT(claim_data_directory(file_system, "/new", other).get_error().message,
                HasSubstr("belongs to replica 0 of 3 in cluster \"a\""));
  }
}

TEST_F(BackupTest, UpgradeFirstMakesTheEarlierReleasesRefuseTheDirectory) {
  const DirectoryIdentity identity{"a", 0, 3};
  constexpr BlockFormat kEarlierFormat{"identity", 2};
  ASSERT_TRUE(file_system.create_directories("/old"));
  ASSERT_TRUE(
      write_metadata_file(file_system, "/old/identity", kEarlierFormat, encode_values(identity)));
  ASSERT_TRUE(claim_data_directory(file_system, "/old", identity));
  const Result<Bytes> earlier = read_metadata_file(file_system, "/old/identity", kEarlierFormat);
  ASSERT_FALSE(earlier);
  EXPECT_EQ(earlier.get_error().error_number, EPROTO);
}

TEST_F(BackupTest, OlderBackupCopiedOverANewerOneIsRefused) {
  commit_writes();
  back_up_storage();
  std::map<std::string, Bytes> older_files;
  for (const std::string& path : file_system.list_files()) {
    if (path.starts_with("/backup/")) older_files[path] = *read_whole_file(file_system, path);
  }
  ASSERT_TRUE(remove_recursively(file_system, "/backup"));
  commit_writes();
  back_up_storage();
  for (const auto& [path, content] : older_files)
    ASSERT_TRUE(replace_file_atomically(file_system, path, content));
  const Result<VerificationReport> report = verify_directory("/backup");
  ASSERT_FALSE(report);
  EXPECT_THAT(report.get_error().message, HasSubstr("mixes two backups"));
}

TEST_F(BackupTest, DirectoryOfAnOlderFormatIsRefused) {
  const DirectoryIdentity identity{"a", 0, 3};
  ASSERT_TRUE(format_replica_directory(file_system, "/old", identity, options.wal, 1));
  ASSERT_TRUE(
      write_metadata_file(file_system, "/old/identity", {"identity", 1}, encode_values(identity)));
  const Status status = claim_data_directory(file_system, "/old", identity);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.get_error().message, HasSubstr("'identity' version 1"));
}

}  // namespace
}  // namespace cidrel::testing_support
