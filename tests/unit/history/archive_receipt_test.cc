#include "history/archive/archive_receipts.h"
#include "support/metric_table.h"
#include "unit/history/history_harness.h"

namespace cidrel {
namespace {

class ArchiveReceiptTest : public testing::Test, protected HistoryHarness {
 protected:
  ArchiveReceiptTest() : HistoryHarness(5) {
    options.retention_bytes = 40 << 10;
    options.retry_interval = 20ms;  // A receipt is valid for 200 ms.
    hasher = [](Position position, ByteView entries) -> Result<std::vector<Hash128>> {
      std::vector<Hash128> terms;
      ByteReader reader(entries);
      for (HistoryEntry entry; reader.read(entry); position = position + 1)
        terms.push_back(compute_hash128(entry.command, position.value));
      return terms;
    };
    enable_archive();
    for (Replica& replica : replicas) {
      replica.log.id = 7;
      replica.request_hash = Hash128();
    }
  }

  // The replica trims nothing before allow_trims().
  void open_and_append(ReplicaIndex index, uint64_t log_id = 0) {
    ASSERT_TRUE(open_replica(index));
    Hash128 hash;
    for (uint64_t position = 1; position <= 2000; ++position) {
      append_through(index, position, log_id);
      hash = hash + compute_hash128(make_command(position, log_id), position);
      replicas[index].history->set_request_hash(hash);
    }
    replicas[index].history->request_sync();
  }
  void archive_on_all_replicas() {
    for (ReplicaIndex index = 0; index < 5; ++index) open_and_append(index);
    ASSERT_TRUE(wait_until([&] { return sum_metric("history_unarchived_entries") == 0; }));
  }
  void allow_trims(ReplicaIndex index) { replicas[index].history->set_checkpoint_position({2000}); }
  bool trim_replica(ReplicaIndex index) {
    allow_trims(index);
    return wait_until([&] { return get_first_local_position(index) > 1400; });
  }
  double sum_metric(const std::string& name) {
    double sum = 0;
    for (const Replica& replica : replicas)
      sum += replica.history ? collect_metric_table(*replica.history).at(name) : 0;
    return sum;
  }
};

TEST_F(ArchiveReceiptTest, FiveReplicasDownloadEachObjectAtMostTwice) {
  archive_on_all_replicas();
  const double uploaded_bytes = sum_metric("history_uploaded_bytes_total");
  EXPECT_EQ(sum_metric("history_verified_bytes_total"), uploaded_bytes);
  for (ReplicaIndex index = 0; index < 5; ++index) allow_trims(index);
  for (ReplicaIndex index = 0; index < 5; ++index) ASSERT_TRUE(trim_replica(index));
  EXPECT_GT(sum_metric("history_verified_bytes_total"), 1.5 * uploaded_bytes);
  EXPECT_LE(sum_metric("history_verified_bytes_total"), 2 * uploaded_bytes);
  EXPECT_TRUE(check_entries(get_source(3), {{1}, {2000}}));
}

class ArchivedReplacementTest : public ArchiveReceiptTest {
 protected:
  ArchivedReplacementTest() { options.retention_bytes = 1 << 20; }

  // Returns the first position that the replacement of replica 4 stores once it is complete.
  uint64_t replace_replica() {
    Replica& replica = replicas[4];
    stop_replica(4);
    replica.disk.wipe();
    EXPECT_TRUE(open_replica(4));
    replica.history->skip_to({2000});
    EXPECT_TRUE(commit_checkpoint(4, 2000));
    EXPECT_TRUE(wait_until([&] { return replica.history->get_missing_count() == 0; }));
    EXPECT_TRUE(check_entries(get_source(4), {{1}, {2000}}));
    return get_first_local_position(4);
  }
};

TEST_F(ArchivedReplacementTest, CopiesEverythingDespiteTheListingOfADamagedObject) {
  archive_on_all_replicas();
  archive_disk.flip_bit(list_segments(archive_disk)[3], 999);
  EXPECT_EQ(replace_replica(), 1);
}

TEST_F(ArchivedReplacementTest, CopiesEverythingIfAnObjectIsMissing) {
  archive_on_all_replicas();
  ASSERT_TRUE(archive_disk.remove_file(list_segments(archive_disk)[3]));
  EXPECT_EQ(replace_replica(), 1);
}

TEST_F(ArchivedReplacementTest, CopiesEverythingIfObjectsMayExpire) {
  options.archive.has_expiry = true;
  archive_on_all_replicas();
  EXPECT_EQ(replace_replica(), 1);
}

TEST_F(ArchivedReplacementTest, CopiesEverythingWithoutARetentionLimit) {
  options.retention_bytes = 0;
  archive_on_all_replicas();
  EXPECT_EQ(replace_replica(), 1);
}

TEST_F(ArchiveReceiptTest, UploadReceiptJustifiesNoTrim) {
  archive_on_all_replicas();
  archive_disk.flip_bit(list_segments(archive_disk).front(), 800);
  ASSERT_TRUE(trim_replica(1));
  EXPECT_TRUE(check_entries(get_source(1), {{1}, {2000}}));
}

TEST_F(ArchiveReceiptTest, ExpiredReceiptJustifiesNoTrim) {
  archive_on_all_replicas();
  ASSERT_TRUE(trim_replica(1));
  run_for(300ms);
  archive_disk.flip_bit(list_segments(archive_disk).front(), 800);
  ASSERT_TRUE(trim_replica(2));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

TEST_F(ArchiveReceiptTest, OldReceiptJustifiesNoTrimOfTheLastCopy) {
  options.retention_bytes = 400'000'000'000;  // A receipt is kept for 1,000 s.
  MonotonicTime now;
  ReceiptExchange issuer(client, PeerList(2, 3), options, [&] { return now; });
  ReceiptExchange trimmer(client, PeerList(1, 3), options, [&] { return now; });
  issuer.register_methods(servers.get_server(2));
  const ReceiptSubject subject{/*archive_id=*/1, ReceiptKind::kTrim, {{1}, {100}}};
  issuer.add_receipt({subject});
  const auto runner = replicas[1].runners.create_runner("trim", TaskPriority::kMerge);
  const auto has_receipt = [&] {
    std::optional<bool> result;
    runner->submit(
        [&] {
          result = trimmer.fetch_receipt(*trimmer.claim_subject(subject), *runner).has_value();
        },
        {});
    return wait_until([&] { return result.has_value(); }) && *result;
  };
  EXPECT_TRUE(has_receipt());
  now += 100s;
  EXPECT_FALSE(has_receipt());
  open_and_append(0);
  EXPECT_TRUE(has_receipt());
}

TEST_F(ArchiveReceiptTest, ReceiptOfATruncatedOrMissingObjectJustifiesNoTrim) {
  archive_on_all_replicas();
  ASSERT_TRUE(trim_replica(1));
  const std::vector<std::string> paths = list_segments(archive_disk);
  archive_disk.truncate_file(paths[0], 500);
  ASSERT_TRUE(archive_disk.remove_file(paths[2]));
  ASSERT_TRUE(trim_replica(2));
  EXPECT_TRUE(check_entries(get_source(2), {{1}, {2000}}));
}

TEST_F(ArchiveReceiptTest, ReceiptOfOtherEntriesJustifiesNoTrim) {
  open_and_append(0);
  open_and_append(4, /*log_id=*/1);
  allow_trims(4);
  ASSERT_TRUE(trim_replica(0));
  run_for(300ms);
  EXPECT_EQ(get_first_local_position(4), 1);
  EXPECT_EQ(sum_metric("history_unarchived_entries"), 2000);
}

}  // namespace
}  // namespace cidrel
